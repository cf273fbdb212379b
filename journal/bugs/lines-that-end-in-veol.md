# A capture adds ends of file to lines that end in `VEOL`, and cuts them

**Status.** Fixed, and its tests pass: [unread-input.md](../unread-input.md). What follows is the record up to then.

**Ids:** GT-2. An independent check found it. It breaks P2, P5, P9 and P11. It is older than the fix of [GC-6](pasted-text-is-cut.md).

**How it shows.** A canonical terminal has `stty eol ';'`, and 400 unread lines of 10 bytes that end in `;`. After a snapshot, a park or a pause its reader gets 28 ends of file that nobody typed, so `cat` ends early.
Of 1,100 such lines it gets 8,180 of 11,000 bytes. Both happen in the parent too, with no error. With 300 lines all is right. `ICRNL` off, with `VEOL` set to a return, gives the false ends of file too.

**Cause.** `fillQueues` (`fds/terminal_queue.go`) puts a ^D behind each line that has no newline. That takes a byte of the queue which the line did not take before. What no longer fits is typed in the real mode, where `;` ends the line and ^D is an end of file.
And `drainLines` ends lines at a return, but not at the terminal's own `VEOL` or `VEOL2`. The kernel drops what a line has beyond 4,095 bytes.

**Fix.** None has been tried. The capture could keep the terminal's `VEOL` and `VEOL2` while it drains and fills, and add no ^D to a line that they ended.

**Test.** `test_lines_that_end_in_veol_are_read_as_they_were_typed` in [test_terminal_input.py](../../sdk/python/tests/bugs/test_terminal_input.py) is expected to fail, under `make known`.
