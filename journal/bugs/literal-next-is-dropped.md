# A capture drops every ^V beyond the first 4,095 bytes of a terminal's input

**Status.** Fixed, and its tests pass: [unread-input.md](../unread-input.md). What follows is the record up to then.

**Ids:** GT-3. An independent check found it. It breaks P2, P5, P9 and P11. It is older than the fix of [GC-6](pasted-text-is-cut.md), and [WC-7](small-answers-differ.md) has it for ^D alone.

**How it shows.** `a`, ^V, the erase key, `b` and a newline wait behind 4,100 unread bytes of a canonical terminal. Left alone, they are read as `a\x7fb\n`. After a snapshot, a park or a pause they are `b\n`, in the parent too, with no error.
A quoted return, newline or ^D ends its line. At the head of the queue the same line stays as it is.

**Cause.** `drainLines` (`fds/terminal_queue.go`) reads what was waiting with ^V on, which uses the ^V up. `fillQueues` types the rest again without it.

**Fix.** None has been tried. The capture could drain with no `VLNEXT`, so that the ^V stays a byte.

**Test.** `test_a_key_behind_a_literal_next_stays_literal` in [test_terminal_input.py](../../sdk/python/tests/bugs/test_terminal_input.py) is expected to fail, under `make known`.
