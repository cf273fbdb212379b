# Every socket belonged to root after a restore

**Ids.** ST-6. **Found by** the review of 20b9ba7.

**How it showed.** A user's server that listened with `SO_REUSEPORT` got `EADDRINUSE` for its next worker.

**Cause.** Init makes all sockets, and the owner was not saved. The kernel shares a port only between sockets of one user.

**Fix.** The owner is saved, and each socket is given to it before it is bound.

**Test.** `keeps_the_owners_of_sockets` in `fds/testdata/rare.py`, for TCP, UDP, Unix and netlink. It failed without the fix.

**Cost.** One `fstat` for each socket in a capture. `File` has two new fields.

**Attempts to break it.** An independent review tried TCP, UDP and Unix sockets of several users, one that was only in
flight, and a shared port with accepted, waiting and closed connections, through forks and parks. The owners held. One broke: if another user had accepted a connection on a port that has `SO_REUSEPORT` without `SO_REUSEADDR`, its owner's next listener got
`EADDRINUSE`. A connection is now bound while it belongs to the listener's user. `keeps_a_port_shared_that_another_user_has_accepted_on` in `fds/testdata/leftovers.py` failed without that.

We ran 171 of ZDTM's tests of sockets, pipes, terminals, timers and files through seven kinds of move. None failed for this fix.
