# A capture cuts text that was pasted into a terminal

**Status.** GT-1 to GT-4 are fixed too: [unread-input.md](../unread-input.md). What follows is the record up to then.

**Ids:** GC-6. An independent check found it. It breaks P2, P5, P9 and P11.

**How it showed.** A caller types 1,100 lines, 11,000 bytes in all, into a terminal whose program is busy. Each ends in `\r`, as the Enter key does. Left alone, the program later reads them all.
After a snapshot, a park or a pause it reads about 8,180 bytes. The rest is gone, in the parent too, with no error. If the writer is still going, a piece is missing from the middle.
With 800 lines, or with `\n` for `\r`, all is read. It needs canonical mode, and over about 8,190 unread bytes.

**Cause.** The line discipline holds 4,095 bytes. The rest waits behind it as it was typed. `drainQueues` (`fds/terminal_queue.go`) reads in canonical mode with `ICRNL` off, so that rest comes in as one line with no end.
The kernel drops what a line has beyond 4,095 bytes.

**Fix.** While the capture reads, a return ends a line too. It joins such pieces again (`drainLines`).

**Test.** `terminals.keeps_pasted_lines` (fds), which failed without the fix. `test_text_that_was_pasted_into_a_terminal_is_read_whole` in [test_order_and_segments.py](../../sdk/python/tests/bugs/test_order_and_segments.py) showed the bug, and passes, under `make known`.

**Cost.** One more ioctl for a terminal in canonical mode. It brought GT-1, which is far rarer.

**Attempts to break it.** Another independent check compared 1,620 random terminals with twins that were left alone, and pasted 146,000 bytes through about 50 captures. They found GT-1, and three older bugs, GT-2 to GT-4. Those are open.
