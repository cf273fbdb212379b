# Every socket belonged to root after a restore

**Ids.** ST-6

**How it showed.** A user's server that listened with `SO_REUSEPORT` got `EADDRINUSE` for its next worker.

**Cause.** Init makes all sockets, and the owner was not saved. The kernel shares a port only between sockets of one user.

**Fix.** The owner is saved, and each socket is given to it before it is bound.

**Test.** `keeps_the_owners_of_sockets` in `fds/testdata/rare.py`, for TCP, UDP, Unix and netlink. It failed without the fix.

**Cost.** One `fstat` for each socket in a capture. `File` has two new fields.

**Attempts to break it.** Nobody who did not write the fix has tried yet. The author ran 171 of ZDTM's tests of sockets, pipes, terminals,
timers and files through seven kinds of move. None failed for this fix.
