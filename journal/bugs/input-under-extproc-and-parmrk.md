# A capture changes the unread input of a terminal with `EXTPROC` or `PARMRK`

**Status.** Fixed, and its tests pass: [unread-input.md](../unread-input.md). What follows is the record up to then.

**Ids:** GT-4. An independent check found it. It breaks P2, P5, P9 and P11. It is older than the fix of [GC-6](pasted-text-is-cut.md).

**How it shows.** A canonical terminal has one of these rare modes. After a snapshot, a park or a pause, with `EXTPROC`, an unread `abc` is read as `abc\0`. With `PARMRK`, two of 5,000 unread returns are not turned into newlines.
Both happen in the parent too, with no error.

**Cause.** It was read from the code, and not traced. `fillQueues` (`fds/terminal_queue.go`) ends the piece with ^D, whose mark is a NUL once `EXTPROC` is back on.
With `PARMRK` the line discipline holds 4,093 bytes and not `lineBuffer`, so two bytes that were still waiting are put back as if they had been edited.

**Fix.** None has been tried. The capture could treat `EXTPROC` as not canonical, and start `room` at 4,093 under `PARMRK`.

**Test.** `test_unread_input_gains_no_byte` and `test_unread_returns_all_become_newlines` in [test_terminal_input.py](../../sdk/python/tests/bugs/test_terminal_input.py) are expected to fail, under `make known`.
