# Small answers that differ after a restore

**Status.** Some forms are fixed or refused by name ([unread-input.md](../unread-input.md)), and the rest have no cure ([state-the-kernel-hides.md](../state-the-kernel-hides.md)). What follows is the record up to then.

**Ids.** WC-7. It is open. **Found by** an independent check.

**How it showed.** Each of these differed after a fork, and all but the first after a park too.

| What | Cause |
|---|---|
| The size of a directory with 900 names, and so `du` | `fillAttr` (`lazyfs/entry.go`) gives every directory one page. |
| The `connect` that ends one which did not block gave `EISCONN`, once the server had accepted | Repair mode marks the socket as connected. |
| A client that had bound a port and been refused had another | `openTCP` (`fds/tcp_restore.go`) provokes the refusal without binding. |
| A Unix message had pid 0 and uid 65534, if its receiver set `SO_PASSCRED` only later | A peek shows credentials only with that option. |
| `setpgid` of a child that had called `exec` gave no `EACCES` | A restored process has never called it. |
| `/dev/stdin` was back | A new jail makes the links in `/dev` again. |

These were seen too, and have no test: a terminal whose foreground group has ended gets its leader's; `statx` gives another mount id, and `statfs` another `f_fsid`; and an `O_TMPFILE` in `/dev/.shm` cannot be linked. A ^D behind a ^V, beyond the first 4,095 bytes of a terminal's input, ends its line, in the parent too: that is [GT-3](literal-next-is-dropped.md).

**Fix.** None has been tried. The two about sockets that looked smallest are not. A bind of every refused client would hold ports that are free now. `SO_PASSCRED` on every peek would change where the reads of a stream end.

**Test.** `test_a_small_answer_is_as_in_the_parent` in [test_sockets_and_names.py](../../sdk/python/tests/bugs/test_sockets_and_names.py) is **expected to fail**, under `make known`.
