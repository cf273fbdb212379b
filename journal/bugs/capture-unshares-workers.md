# A capture copied what forked workers shared, got them killed, and succeeded

**Ids.** MEM-1, HO-1. **Found by** the review of 20b9ba7.

**How it showed.** A pool of 7 workers over 100 MiB used 121 MiB, and 856 after one snapshot. Under a limit of 512 the kernel killed the program
during the capture, which tried again and was acknowledged without it. Pauses, parks and offloads did the same.

**Cause.** Pages were read with `process_vm_readv`. That pins them, and the kernel first gives the process its own copy of a shared one.

**Fix.** `tracee.ReadRanges` reads through `/proc/PID/mem`, which pins nothing, and falls back only for a page that is absent. A sandbox that is near its limit
gets headroom for what a capture, an offload or a restore takes itself: 2 MiB, and 256 KiB a thread (a first capture was seen to take 80 KiB in each `sleep`). If the kernel kills a
process for memory all the same while we have its sandbox stopped for a capture or an offload, the capture fails and the sandbox ends as `SandboxLost`. It cannot run on: the caller's
next try would save it without that process.

**Test.** `TestForkedWorkersStillShareTheirMemory/captured` (6 MiB became 42 without the fix), and in `TestSandbox`, `WorkersStayWithinTheLimit`,
`AKillInACaptureIsALoss` and `ASandboxAtItsLimitIsSaved`, which all failed.

**Cost.** The kernel copies each page twice, and scattered pages take a call for each run. A restore writes the cgroup's limit twice more. Not timed.
A sandbox that was near its limit when it was stopped keeps as much headroom as it grew by meanwhile, and 1 MiB that does not add up.

**Attempts to break it.** An independent review pointed out that our own pages could tip a full sandbox over, which the guard then made a loss. The headroom came of that.
Another tried 11 kinds of pool under a limit of 256 MiB, through snapshots, forks, pauses, parks and offloads. No capture killed a worker.
