# A stopped terminal or a full listen queue kept a sandbox from being paused

**Ids.** Two parts of KN-4. The rest is in [bug-refused-pauses.md](refused-pauses.md). **Found** before 20b9ba7, whose review listed it.

**How it showed.** Every capture was refused while a terminal was stopped with ^S, naming "process 0", or while a server had more clients than its backlog.

**Cause.** A capture empties both queues and fills them again. A stopped terminal takes nothing, and clients that try again would have taken the empty places.

**Fix.** The terminal is started, emptied, filled and stopped again in the way that it was: by ^S, or by `tcflow` on either side. The echo that it held back is held back again.
Clients that are still connecting hear nothing while the queue is empty. A client whose handshake the listener has put off, for a full queue or `TCP_DEFER_ACCEPT`, is left alone,
and is saved as the last in the queue. A refusal that belongs to no one process no longer names one.

**Test.** `keeps_stopped_terminals`, `keeps_a_listener_that_has_overflowed` and `keeps_a_client_whose_handshake_the_listener_has_not_finished` in `fds/testdata/waiting.py`. All were refused without the fix.

**Cost.** `Terminal` has three new fields. After a restore a client that is connecting begins its tries afresh.

**Attempts to break it.** An independent review ran each case through a snapshot, a fork, a pause and a park: a blocked writer, `IXANY`, ^S with `tcflow`, ^C while stopped, and held echo of 3,780 bytes and of special keys;
eight blocking clients with data on a backlog of 1, two listeners on one port, a half-open client that had closed, and `TCP_DEFER_ACCEPT`. Those held. One broke: in packet mode the unread status byte was lost,
as any had been at every capture. That is now refused by name (`refuses_a_terminal_with_an_unread_status`).

We ran 110 of ZDTM's tests of sockets, pipes, terminals and locks through seven kinds of move. Of the 104 that pass when left alone, only that of KN-30 was wrong, and none was refused.
