# Three things are shown otherwise than in a container

**Status.** User space cannot cure the processors' numbers or `RLIMIT_NPROC`, for the reasons under Fix. Shared memory stays at zero, since a count that a fork changes would be a new difference. Memory in use and load are now the sandbox's own ([as-a-container.md](../as-a-container.md)).

**Ids:** PAR-1. It is open. **Found by** `make parity`.

**How it shows.** `sched_getcpu`, `nproc --all` and `/proc/PID/stat` have the host's processors, where `sched_getaffinity` has the sandbox's. So six of psutil's tests fail that pass in a container.
No memory is shown as shared, and root is subject to `RLIMIT_NPROC`; for each of those one test is skipped on one side only.

**Cause.** Only some of the places that name processors are served by us ([shown-limits.md](../shown-limits.md)). The kernel exempts only the machine's own root from that limit.

**Test.** Expected to fail in `make parity`: the groups of this id in [differences.txt](../../test/parity/testdata/differences.txt). They used to be excused there without a bug.

**Fix.** None. Programs read their processor's number from the processor itself, through the vDSO or rseq, so it cannot be translated; and they index arrays by it, so the number of possible processors must stay the host's.
`/proc/PID/status` and `stat` could be covered only by a mount for each process, made before it can look, and nothing tells us of a fork. Only a root without a user namespace would be exempt from the limit.
Shared memory could be shown from the cgroup's count, which leaves out what a restore has put into the host's own files. That was not built.

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.

**Checked again.** [Only part of this is proved](../limits-or-bugs.md) to have no cure. That part is in the manual, and the rest is on the list of known issues.
