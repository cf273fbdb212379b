# After a reboot, deploy/'s scripts can take one daemon for another, and so pass over one or stop the wrong one

**Ids:** OT-9. An independent check of afa1f0ce found it. It is open.

**How it shows.** `start` left etcd0 down, and `stop etcd0` killed etcd1, which had got its old pid.

**Cause.** `running` in `lib.sh` checks only that the pid works in the directory, as all of a machine's daemons do.

**What a fix needs.** None has been tried. It should check the daemon's name, or the boot and start time.

**Test.** `TestAStalePidFileEndsNoOtherDaemon`, with a stand-in for the other daemon. It is marked as expected to fail.
