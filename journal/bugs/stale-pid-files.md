# After a reboot, deploy/'s scripts can take one daemon for another, and so pass over one or stop the wrong one

**Ids:** OT-9. An independent check of afa1f0ce found it.

**How it showed.** `start` left etcd0 down, and `stop etcd0` killed etcd1, which had got its old pid.

**Cause.** `running` in `lib.sh` checks only that the pid works in the directory, as all of a machine's daemons do.

**Fix.** `NAME.born` has the boot's id and the process's start time, and both must match. Without that file, the process must be writing the daemon's log.

**Test.** `TestAStalePidFileEndsNoOtherDaemon`, with a stand-in for the other daemon. It failed without the fix.
