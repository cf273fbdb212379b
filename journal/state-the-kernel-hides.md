# State that the kernel neither shows nor sets

**Ids.** WC-6 with ZC-3, ST-9, ST-12, CHK-12, CHK-13, CHK-17, MEM-14, TC-3, TC-6, KN-34, and what is left of GC-2, GC-5, WC-7 and UC-6. Each keeps its marked test.
Calls that a stop interrupts are in [a-stop-ends-a-call.md](a-stop-ends-a-call.md).

A difference can end in three ways. We can **read** the state and set it again. We can **refuse** the capture, which needs a sign of the state that ordinary programs do not give: a refused pause loses a sandbox's processes, which is
worse than any row here. Or we can **deny** the call that makes it, which needs a call that ordinary programs do not make. None is open to these. The attempts that were made are in each id's own file.

| Id | The state | Why it cannot be read, or set | Why it cannot be refused |
|---|---|---|---|
| WC-6, ZC-3 | Which process added a signalfd to an epoll | `fdinfo` names the file, and not the queue that the watch is on | Every daemon that forks after adding one has both open twice, and is right today |
| GC-2 | The order of an epoll's ready events | Only `epoll_wait` shows it, by taking them, and an edge that is taken cannot be put back. They come back in the order of their descriptors | Any busy server has several ready |
| GC-2 | The order of waiters for a lock | A stop takes each off its queue, as `SIGSTOP` does, and no file lists a futex's queue. Linux promises no order | Any pool of threads has several waiting |
| ST-12 | That a one-shot watch is spent | It is shown, but only firing sets it, so the file must be ready. A FIFO would remember our writer, a terminal cannot be given room, and a listener would need a connection of ours past its filter, its steering and `TCP_DEFER_ACCEPT` | A spent watch on an idle file is how every user of `EPOLLONESHOT` rests |
| ST-12 | Whether a UDP socket's address was bound, or chosen by `connect` | The lock on the address is not shown, and a disconnect, which would tell, loses the port | Every connected client looks the same |
| ST-9 | What holds a removed directory that is watched | An unlinked file shows only its old path, and its parent cannot be opened | It was refused once, and a watcher beside a removed log directory could not be saved |
| CHK-12 | The name of an unlinked file that another has taken | A file gets a name only by having it, and moving the owner aside changes that one's `ctime` | Every replaced log or library that is still open |
| CHK-13 | Who made a Unix connection that is not accepted | Shown only by accepting it, which cannot be undone in the parent | Its holder is nearly always its maker, and nothing tells the cases apart |
| CHK-17 | That an `O_TMPFILE` has used its one link | Only a `linkat` that succeeds tells, and uses it up | Every unlinked temporary file looks the same |
| GC-5 | How much room a Unix stream's queue takes | That is the sum over the writes that made it, and a peek runs across their ends. Linux promises no capacity | Any full socket |
| GC-5 | A terminal's column | Only a tab that is written shows it, which moves it, and only to a multiple of eight | Nothing shows that it is not zero |
| WC-7 | That a `connect` has yet to be called a second time | `sock->state` is not shown, and the call that tells changes it. Such callers take `EISCONN` for success | Every client that does not block |
| WC-7 | That a child has called `exec`, for `setpgid` | Only an `exec` sets it, and a restored process never makes one | Nearly every process |
| WC-7 | A directory's size | No call sets it, and once anything in it is written overlayfs shows that of a new directory. `docker commit` changes it too | Every large directory |
| UC-6 | The next id of a System V object or an inotify watch | Shown only by using one up in the parent. For System V nothing sets it back, and for inotify the watch's end is reported to the program. Linux reuses both in the end | Nothing shows that one was removed |
| UC-6 | That a page was never touched, for `mincore` | The area maps a file that siblings share, and the kernel hides what is resident of a file that the caller may not write | It is any restored heap |
| UC-6 | One `IN_CLOSE_NOWRITE` too many | A reader's descriptor of the old file is closed when it is given the new, and no close is silent | It needs no capture |
| TC-3 | The times of a file with a held robust mutex | The kernel writes the word when a park kills its owner, and nothing sets a `ctime`. Without that write, a sandbox that is resumed with files alone would find the lock held for ever | LMDB holds such locks, in a file whose times move anyway |
| TC-6 | Whether a queued signal is still its timer's | The queue shows a copy. Only a monotonic or absolute timer can be made to queue its own again without losing its phase, and a disarmed timer looks like one that has fired | Any stopped job with a timer |
| MEM-14 | Whether a discard came before a fork | The kernel sends the same two events for both orders | Having the filter report `fork` or `MADV_DONTNEED` would give every program `EINTR` |
| KN-34 | Whose kill a process died of | A group counts kills and overruns, and names no victim. The log would, but `timeout` passes on its child's kill by killing itself, which is the same as a script's own `kill -9` | See below |

**KN-34.** Dropping the guess was proposed: give the exit code and `oom_kills`, and never `OutOfMemory`. That is documented as the error of a command that ends with 137 after a kill at its limit, callers catch it, and both answers are scored.
So it would break programs and change no reward. The other way round, a kill at a sandbox's own limit within 10 s of an overrun of its host is `SandboxLost`, which is explicit and never scored.

**MEM-13** is an explicit error: an `mremap` of several mappings of restored memory fails with `EFAULT` and moves nothing, as on every kernel before 6.17. So is the part of TC-6 about a watch in `/proc`, which is refused by name.

**Checked again.** [A later entry](limits-or-bugs.md) finds that most of the arguments here for "no cure" show only a cost, and says which are proofs.
