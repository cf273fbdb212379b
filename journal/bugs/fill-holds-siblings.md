# A first write holds up the siblings that have its file

**Ids.** UC-7, UC-9. Both are open in part. **Found by** an independent check.

**Status.** An ordinary first write no longer waits for its own sandbox while it keeps others out. A fill still does, and so does a writer whose file has a reader.
[The meter](../one-meter.md) reports what remains: our deadline stops, and after a second a timer of its own interrupts.

**How it showed.** Seven forks opened a sparse file with 400 MB of data for writing. An eighth only read it, and its `lseek(SEEK_END)` took up to 7 s. Its `timeout 1` fired, and was scored. The writers went one after another.
Later, forks of Debian's PostgreSQL were `Interrupted` with no fault on a busy host: 34 of 135 rollouts.

**Cause.** Overlayfs seeks for data before each MiB that it copies. FUSE holds the inode's lock across that request, and all sandboxes of a host share the inode. The lock was held for three reasons:
1. The first seek waited for its sandbox's gate, or for the end of a stall. A sandbox that kept its own gate busy held a stranger's write to `/etc/passwd` of their common image for 7.5 s (UC-9).
   A PostgreSQL backend handles `SIGALRM`, so each of its first writes takes the gate.
2. Each later seek is answered at once, but its thread must get a core to release the lock. A table of 80 MiB takes 80 seeks in each of 16 forks.
3. The host fills a sparse file, and one whose attributes are up already, during the first seek (`lazyfs/copyup.go`).

We first suspected the fill in PostgreSQL's case, as its log is mostly zeros. But a segment has less than the 16 MiB of holes that a fill needs.

**Fix.**
- A seeking thread whose file has no reader and needs no preparation takes the gate only if that is free, and otherwise copies at once. It then has no [shield](../copy-up.md) from its signals.
  Its stub repeats the call after `EINTR`, so only code without stubs (KN-32) can notice.
- For a file with less than 1 MiB of holes, lazyfs fails the first seek. Overlayfs then copies the whole file and seeks no more.
- A writer that does wait at the gate [gives way to a stop that is slow](two-first-writes-deadlock.md).

A run forks PostgreSQL 16 ways twice, and each fork updates 200 of a million rows, beside 32 spinning sandboxes on four cores.
The machine's load was 120 to 290, and other tests shared those cores. The builds did not alternate, and the two changes were not measured apart. The waits come from reading `wchan` 20 times a second.

| | Runs | `Interrupted` | Waiting for the lock, thread-seconds a group | Longest wait seen |
|---|---|---|---|---|
| Before | 5 | 17 of 160 | 26 | 2.65 s |
| After | 10 | 0 of 320 | 3 | 0.93 s |

**What is left.** The longest wait is near the second that the meter tolerates, so a busier host may still void a rollout.
- The first seek still covers a trip to the daemon and its search of `/proc` for readers. For an ordinary file that search could wait for the later `listxattr`, which holds no shared lock, and so could the wait for readers to stop.
  But overlayfs sends no `listxattr` if the attributes are up already, and lazyfs forgets which files those are after 4,096 of them, or a restart. A wrong guess would leave a reader with the old bytes. The daemon would have to prove the case from the upper layer.
- A file with more holes, such as a segment of the log, still seeks for each MiB.
- The seek is the only request that overlayfs makes while its own lock keeps other writers from a half-filled file. Two ways around that were thought of, and neither was tried.
  One answers the seek with `ENXIO` at once, and fills overlayfs's temporary file during `listxattr`. It needs a descriptor of that file, perhaps from fanotify, and a lazyfs that has restarted must fail the request, or the file would be zeros.
  The other fills at the earlier `getattr`, under a lease on the upper file. An `O_TRUNC` changes that file's state before it meets the lease, and the kernel breaks a lease after 45 s.

**Test.** `TestAHeldSandboxHoldsUpNoStrangersFirstWrite` in [held_first_write_test.go](../../internal/sandbox/held_first_write_test.go) got exit code 124 without the fix.
`test_a_conversion_of_memory_holds_up_no_strangers_first_write` in [test_slowness.py](../../sdk/python/tests/bugs/test_slowness.py) no longer accepts `Interrupted`. No test counts the seeks.
In [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py), `test_a_sandbox_cannot_hold_up_a_strangers_first_write` has the writer that gives way.
`test_a_fork_that_reads_does_not_wait_for_the_first_writes_of_its_siblings` has the fill, and is **expected to fail**, under `make known`. It depends on timing.

**Attempts to break it.** An independent check only read the change by which a writer gives way, and ran it against [the deadlock](two-first-writes-deadlock.md) within one sandbox. Nobody else has tried the other two.
