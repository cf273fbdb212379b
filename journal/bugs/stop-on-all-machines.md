# `cluster.sh stop` on all machines at once loses running sandboxes, and exits with 0

**Ids:** OT-10. An independent check of afa1f0ce found it. It is open.

**How it shows.** etcd and Ceph stopped before another machine's host had saved. That was killed after `PATIENCE`, with no message.

**Cause.** `cluster.sh` orders roles only within a machine, and `stop` in `lib.sh` does not report a kill.

**What a fix needs.** None has been tried. A machine with etcd or storage would have to wait for all hosts, and still be able to stop alone.

**Test.** `TestAStopThatKillsAHostFails`, which shows only the silent kill, on a stand-in for the host. It is marked as expected to fail.
