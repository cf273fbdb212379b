# Small things change in silence

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids.** ST-12. Eleven of its twelve are fixed, and one in part. **Found by** the review of 20b9ba7.

**How it showed.** TCP data behind an urgent byte was lost. A process became dumpable. A UDP socket kept its address after a disconnect.
Datagrams, and waiting connections, moved between sockets that share a port. An unlinked FIFO reported a hangup. A leader without its first
thread lost its terminal. `F_NOTIFY` was dropped. Nice was reset under `SCHED_IDLE`. `waitpid(WCONTINUED)` did not hear of an earlier
continue. A second hard link to a socket's file refused connections. **Still open:** a spent one-shot epoll watch fires on a hangup, if it is on a listener, a full terminal or a FIFO that has no writer.

**Cause.** Each has a cause of its own. Of the open one: a watch can be spent only by firing, so its file must be ready. A FIFO that has no writer would remember ours, and a terminal cannot be given more room.
A listener could be watched before it listens; that was not built, as only its own program's `shutdown` can hang it up.

**Fix.** Data behind the mark refuses the capture by name. For dumpable, see [bug-proc-files-of-the-dead.md](proc-files-of-the-dead.md).
An address that `connect` would choose is left to it. A datagram is steered by connecting its socket to the sender for a moment, and a
connection by `SO_INCOMING_CPU`. An unlinked FIFO is made again as one. The session is compared with the process, and not the thread.
`F_NOTIFY` is denied as on a kernel without it, so its test now asks for that. Nice is set by `setpriority`. Continues are asked for, and
acted out. A socket's other names are searched for, and linked again. For a one-shot watch an empty pipe, or a FIFO that has a writer, is lent a byte, and a full pipe or socket more room.

**Test.** The cases in `fds/testdata/rare.py`, which all failed without the fix, `keeps_one_shot_watches_spent` and `keeps_a_one_shot_watch_on_a_fifo_spent` in `fds/testdata/leftovers.py`, which did too, and the jail's list of denied calls. Expected to fail, in
[test_kernel_state.py](../../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`: `test_a_spent_one_shot_watch_on_a_listener_stays_quiet`. So is
`test_udp_that_was_bound_keeps_its_address_when_disconnected`, the price of the fix for UDP: nothing shows whether an address was bound or
chosen, and chosen is the usual case.

**Cost.** The filter looks at the arguments of every `fcntl`. A capture makes five more calls for each TCP socket, and one for each child.
`Pipe`, `UnixSocket` and `Process` have new fields.

**Attempts to break it.** An independent review tried four UDP sockets and four listeners on one port, nice under three
policies in threads, continues that had and had not been heard, a socket whose first link was removed, and three kinds of unlinked FIFO,
through forks and parks. All held. Another tried spent one-shot watches: on a pipe with `O_ASYNC` and on a terminal they held, and on a FIFO and a listener they fired.

We ran 171 of ZDTM's tests of sockets, pipes, terminals, timers and files through seven kinds of move. None failed for this fix.
An independent check reran the twelve first cases, which held or were refused by name, and tried spent watches on a FIFO with `O_ASYNC`, an inotify watch and a
second epoll, on an unlinked one that is open both ways, and on a pipe in packet mode. Through forks, parks and a pause none fired, and the lent byte left no
signal, event or new `mtime`.

**Also expected to fail,** under `make known`: `test_a_spent_one_shot_watch_on_a_fifo_with_no_writer_stays_quiet` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).

**Also expected to fail,** under `make known`: `test_a_spent_one_shot_watch_on_a_full_terminal_stays_quiet` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
