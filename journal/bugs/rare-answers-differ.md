# Rare answers that differ after a restore

**Status.** Some forms are fixed or refused by name ([unread-input.md](../unread-input.md)), and the rest have no cure ([state-the-kernel-hides.md](../state-the-kernel-hides.md)). What follows is the record up to then.

**Ids:** GC-5. An independent check found it. It breaks P9.

**How it shows.** Each of these differed after a fork, and the last two in the parent too.

| What | Cause |
|---|---|
| A Unix datagram seemed to come from the peer that its socket had connected to since, and not from its sender | `fill` (`fds/unix_restore.go`) sends all of a connected socket's queue from its peer. |
| A Unix stream that small writes had filled took more | Its queue comes back as one piece, which counts for less. |
| A terminal that expands tabs gave eight spaces for five | Its column is not kept. |
| An unlinked file had an ACL | `makeGhost` (`fds/ghost.go`) makes it in its directory, which had got a default ACL since. |
| New mappings were filled at once under `mlockall(MCL_FUTURE \| MCL_ONFAULT)` | `setLimits` (`process/attributes.go`) passes only `MCL_FUTURE`. |
| An erase key behind a ^V that came just before the capture was obeyed | `saveQueues` (`fds/terminal_queue.go`) does not keep that ^V. |
| The echo of a line that was typed while the terminal's output was full ended in `\n`, and not `\r\n` | By reading, `drainQueues` lets it out while output is not processed. |

These were seen too, and have no test: `MADV_REMOVE` of restored memory gives `EACCES` for `EINVAL`; `/proc/self/maps` has no `[heap]`; `VmHWM` begins again; and a capture is refused for a process that has used up its `RLIMIT_DATA`, or its `RLIMIT_MEMLOCK` under `mlockall`.

**Fix.** None has been tried.

**Test.** `test_a_rare_answer_is_as_in_the_parent` in [test_order_and_segments.py](../../sdk/python/tests/bugs/test_order_and_segments.py) is expected to fail, under `make known`.
