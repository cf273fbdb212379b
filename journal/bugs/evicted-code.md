# A host stood still while a busy disk read its own code

**Ids:** CI-31. **Found by** CI of ee07c278, in the control of `test_workers_that_are_forked_after_an_offload_share_their_memory`.

**How it showed.** On a healthy cluster a command was `Interrupted`: "it lost 1.045s, as its host stood still". Any test could have met that.

**Cause.** The kernel drops pages of the executable that no process has mapped, and CI's machines do so even with memory to spare. A Go thread that then faults on one cannot be preempted,
so it keeps one of the daemon's two processors, and the next garbage collection stops every other thread until the disk has answered.
- `perf record -e major-faults` showed running hosts faulting on their binary, also inside the runtime's stack unwinder.
- With the binary alone on a disk of one read a second, and its unmapped pages dropped, a `sleep` beside a sandbox that was parked, forked and paused got the same error, with 3.6 s lost.
- That this was so in CI is inferred. Just before, a dozen lanes had each lost about a minute at the same time, most of them while writing a new cluster's base image.

**Wrong guesses.** Reclaim in the host's cgroup (it peaked at 627 MiB of 1,024), and a virtual processor that stood still (no gap of 250 ms on six cores).

**Fix.** The warden locks the loaded part of the executable before it starts anything (`warden/code.go`). All of a host's processes share those pages. The case above then lost nothing (one run each).
Without `CAP_IPC_LOCK` it warns and goes on.

**Test.** `test_a_hosts_code_cannot_be_evicted`, in `test_evicted_code.py`. Without the fix 1,920 pages were dropped.

**Cost.** 57 MiB of page cache for each machine, of which a running cluster had about 50 mapped anyway. A gateway on a machine with no host is not covered.
