# A capture drops a ^D that follows a literal return

**Status.** Fixed, and its tests pass: [unread-input.md](../unread-input.md). What follows is the record up to then.

**Ids:** GT-1. An independent check found it. It breaks P2, P5, P9 and P11. It came with the fix of [GC-6](pasted-text-is-cut.md). That bug was far worse, so the fix stays.

**How it shows.** A canonical terminal has `ICRNL` off, or a return came behind a ^V. Unread byte 4,095 is that return, and byte 4,096 is a ^D. After a snapshot, a park or a pause the ^D is gone, in the parent too, with no error.
The line is joined to the next one, or cannot be read until another line end comes. No text is lost. With one byte more or less before it, the ^D stays.

**Cause.** `drainLines` (`fds/terminal_queue.go`) takes every piece beyond `TIOCINQ` that ends in a return for one that its own `VEOL` ended. This one was ended by ^D.

**Fix.** None has been tried. The capture could count a byte of the queue for each byte of a piece, and one more for each piece that ^D ended. A return among the first 4,095 was not ended by our `VEOL`.

**Test.** `test_an_end_of_file_behind_a_literal_return_ends_its_line` in [test_terminal_input.py](../../sdk/python/tests/bugs/test_terminal_input.py) is expected to fail, under `make known`.
