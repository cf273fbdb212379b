# `cluster.sh stop` on all machines at once loses running sandboxes, and exits with 0

**Ids:** OT-10. An independent check of afa1f0ce found it.

**How it showed.** etcd and Ceph stopped before another machine's host had saved. That was killed after `PATIENCE`, with no message.

**Cause.** `cluster.sh` orders roles only within a machine, and `stop` in `lib.sh` does not report a kill.

**Fix.** `stop` with no roles stops the machine's hosts, and keeps its etcd or storage until no host of the list holds its port. After `PATIENCE` it fails, and leaves them running; naming the roles stops them alone. A `stop` that has to kill a host says so, and fails.

**Test.** `TestAStopThatKillsAHostFails`, which shows only the silent kill, on a stand-in for the host. It failed without the fix. `TestAMachineKeepsItsEtcdUntilOtherHostsHaveStopped` has the order, and was not run without it. Several real machines were not tried.
