# Programs see their own limits

## Problem
A sandbox of 2 GiB showed its host's memory and cores. The JVM took a heap of 30 GiB, saw no need to collect, and was killed while it held 300 MB.
`pytest -n auto` with numpy started 32 workers of 32 threads, and passed the limit of 1,024. A correct patch then scores zero.

Programs ask in three ways: files in /proc and /sys, `sched_getaffinity`, and `sysinfo`. Files are easy. The two calls are the decision.

## Processors
1. **Pin each sandbox to `cpus` real cores.** Every way of asking is then right by itself. But it is a cap: a command that wakes beside a busy
   neighbour waits while other cores are idle, and something must choose and rebalance the cores of 750 sandboxes. Not built.
2. **Fail `sched_getaffinity` with ENOSYS**, so that programs fall back on files. `nproc` does, but Go takes one processor and Python raises. From reading; not built.
3. **Answer the call from the host**, through the seccomp listener that we have anyway. Chosen.

**So `cpus` is no cap.** It is what programs are shown. Their threads run on any core, so on an idle host a sandbox gets at least `cpus`, if the host has that many.

`sched_setaffinity` must be answered too, or every program that pins a thread to its first processor would meet all others on the host's core 0. Keeping a shown mask
for each thread would mean following every `clone`. Instead, shown processor *v* stands for every host core whose index is *v* modulo `cpus`. The kernel then keeps and inherits the
mask, and the shown one is worked out from it. A capture asks through the same call, so a snapshot holds the shown mask, and an affinity now survives a move to other cores.

The host's other processors stay *possible*, but offline. `sched_getcpu` returns their numbers, and programs use it to index arrays that they size by that file.

At first /proc/stat stayed the host's, as a constant copy would break every measure of CPU use. `make parity` then showed psutil counting 2 processors and giving times for 32. Node's `os.cpus()` counts
them there too, and test runners start that many workers. Now the server of [restored processes' files](start-times.md) serves it: one line for each processor that is shown, with the mean times of its part.

A thread that pinned itself to what `sched_getcpu` said got `EINVAL`. A mask that names none of the processors shown is now taken for the host's.

## Memory
1. **Mount the sandbox's real cgroup**, as a container does. Its layout would change with a move between v1 and v2 hosts, and its limit is lower than the sandbox's on a small host.
2. **Files of our own in /sys/fs/cgroup.** Scripts and joblib read those. But the JVM and Go look in `mountinfo` for a file system of type `cgroup`, and do not find ours.
3. **Files of our own, and answer `sysinfo`**, as a virtual machine of that size would. Chosen. The JVM then takes a quarter of the limit for its heap.

The files are written once for each combination of limits, and a start binds four of them. So they are constant: /proc/meminfo always shows 15/16 free.
Live figures would need a FUSE server, as lxcfs has, or a write for each sandbox at each command.

## Cost
Both were measured on a shared machine at a load of 30, so they are rough.
- **A start:** init's CPU time from taking a disk until it is killed, as medians of 200, alternating: 557, 494 and 605 µs with the four mounts, and 412, 524 and 495 without.
- **A call:** 75 to 117 µs, in three runs of 5,000 each. bash calls `sysinfo` once as it starts, which took 2.2 ms in all there. Answering on the receiving thread
  has since halved that ([start-cost.md](start-cost.md)).

## What is left
- A signal without `SA_RESTART` that arrives before the host has taken a call makes it fail with `EINTR`. The kernel offers no way round that.
- `sched_getcpu`, `nproc --all`, and the processors named in `/proc/PID/status` and `stat` are the host's. The first is read from the processor or from rseq, with no system call to answer; the second must cover it, as above.
  The last would take a mount for every process that starts. Six of psutil's tests notice.
- Placement prefers a host with at least `cpus` cores, if that is above the default. Where there is none, a host with fewer shows the same number.
