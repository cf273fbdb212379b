# Locks on `/dev/null` and the limit files were shared by all sandboxes of a host

**Ids.** KN-12. It is fixed for all files that have a path, and open for eventfds, epolls and the like. **Found** before 20b9ba7, whose review listed it.

**How it showed.** One sandbox's `flock /dev/null` blocked a stranger's. A snapshot that held such a lock could not be forked twice on one
host, and said `Refused`.

**Cause.** All jails mounted the same inodes: the device nodes, `/sys`, the files that show limits, and `/proc/stat`.

**Fix.** Each jail has device nodes on a tmpfs of its own, and sees the other files through a read-only overlay of its own, which has its
own inodes and copies no data. Both are made while it is in the pool. Each start gets a new name for `/proc/stat`. Still shared, as the
kernel has one for the machine: the inode behind eventfds, epolls and the like, which can be locked too. Such a lock refuses a capture by
name, but it still blocks a stranger's. Seccomp cannot tell what a descriptor is, so denying it would mean answering every `flock` and every `fcntl` that locks.
That would not close it either: another thread can put an eventfd at the number between our look and the call, and we cannot take a POSIX lock on a program's behalf.
Only a security module sees the file itself, and one in BPF needs a licence. Containers share that inode too.

**A try at the rest.** The filter was made to report `flock`, with the host letting each call go ahead, which is the least that any answer would cost. Of 50,000 calls that nothing contended, on an ordinary file, 536, 562 and 565 then failed with
`EINTR` under 1,000 signals a second, on a busy machine. Each took about 90 µs, against 1. Stubs cannot repeat such a call, as a lock that waits must still be interrupted. That would harm every program that locks a file, and SQLite most, so it was taken out.
The host could instead hold a lock on that inode for good, so that every sandbox finds it taken. But that changes the whole machine, and makes a lock wait for ever that a container would grant.

**Test.** `TestSandbox/LocksAreTheSandboxesOwn` locks fifteen such files in two sandboxes, and forks the holder twice. Without the fix the
second sandbox could lock none. `refuses_a_lock_that_all_sandboxes_share` in `fds/testdata/rare.py` failed without the refusal. Expected to
fail, in [test_kernel_state.py](../../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`:
`test_a_lock_on_an_eventfd_is_the_sandboxs_own`.

**Cost.** Two more file systems for each jail, and one more FUSE lookup for each start. `/proc/mounts` shows `/sys` as an overlay.

**Attempts to break it.** An independent review locked 18 paths of `/dev`, `/proc`, `/sys` and `/etc`, and namespace files,
which held. A lock on an eventfd broke it: the snapshot was acknowledged, and its fork was `Refused` while the parent lived. That led to the
refusal by name.
