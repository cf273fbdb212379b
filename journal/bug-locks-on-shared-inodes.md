# Locks on `/dev/null` and the limit files were shared by all sandboxes of a host

**Ids.** KN-12

**How it showed.** One sandbox's `flock /dev/null` blocked a stranger's. A snapshot that held such a lock could not be forked twice on one
host, and said `Refused`.

**Cause.** All jails mounted the same inodes: the device nodes, `/sys`, the files that show limits, and `/proc/stat`.

**Fix.** Each jail has device nodes on a tmpfs of its own, and sees the other files through a read-only overlay of its own, which has its
own inodes and copies no data. Both are made while it is in the pool. Each start gets a new name for `/proc/stat`. Still shared, as the
kernel has one for the machine: the inode behind eventfds, epolls and the like, which can be locked too.

**Test.** `TestSandbox/LocksAreTheSandboxesOwn` locks fifteen such files in two sandboxes, and forks the holder twice. Without the fix the
second sandbox could lock none.

**Cost.** Two more file systems for each jail, and one more FUSE lookup for each start. `/proc/mounts` shows `/sys` as an overlay.

**Attempts to break it.** Nobody who did not write the fix has tried yet.
