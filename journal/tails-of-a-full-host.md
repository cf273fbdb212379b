# Where the slowest forks and resumes of a full host wait

## Problem
At the peak of `weight`, one fork or parked resume in a hundred takes five to ten times as long as the median: 0.5 to 1.5 s, where the bars are 0.2 and 0.05.

## Method
Each run had the full load for half as long: 32 cores, Ceph, 24 tasks that think twice as fast, hosts of 8.5 GiB, and up to 250 samples of each probe. It was stopped at the pause, so it gives no group wait.
We took Go's execution trace of the daemon for 13 s at the peak. For the slowest 3% of starts, a small program followed each wait back through the goroutine that had ended it, and added up where that chain ran or slept.

## What the trace shows
In the first run, with nothing changed and almost no CPU stolen, in mean ms:

| The slowest 3% | Building a jail | Opening a file of a cgroup or of sysfs | The rest |
|---|---|---|---|
| A wake, about 380 | 267 | 14 | about 100 |
| The starts of a fork, about 620 | 490 | 15 | about 110 |
| A first answer, about 190 | | 50 | 114 in the program |

**The tail is the building of jails.** The probes take up to 160 jails a second. At the peak the pool runs empty, and each start then builds its own, which takes a few milliseconds on an idle host.
The time is in the two steps that make the network namespace and its devices. The step that only mounts took under 30 ms. The daemon's pauses for garbage collection took 2 ms at p50, and 14 at most.

## Weights and slots
Each row is one run. Times are p50 and p99 in ms. "Stolen" is in core-seconds over the whole run. The two blocks are of two VMs and two seeds.

| Change | Stolen | Resident | Parked | Cold | Fork 16 | Cores busy |
|---|---|---|---|---|---|---|
| None | 4 | 29; 100 | 77; 458 | 120; 400 | 101; 562 | 27.1 |
| None, and no trace | 16 | 26; 92 | 85; 310 | 138; 364 | 125; 431 | 26.5 |
| The host's cgroup weighs as much as one process for each core | 36 | 39; 257 | 80; 529 | 127; 761 | 103; 623 | 27.9 |
| Slots that follow the cores, and [no giving way](who-gives-way.md) | 4 | 28; 116 | 76; 499 | 127; 330 | 104; 524 | 26.4 |
| The same, and the host's weight | 16 | 42; 122 | 80; 280 | 139; 351 | 110; 350 | 27.9 |
| Slots that follow the cores, and the host's weight; no trace | 3 | 33; 86 | 73; 195 | 134; 220 | 103; 195 | 27.7 |
| | | | | | | |
| None, and no trace | 172 | 37; 178 | 104; 788 | 156; 991 | 154; 1,177 | 26.2 |
| An init builds at 32 times the weight, and 8 workers fill the pool in place of 2 | 9 | 28; 124 | 70; 547 | 127; 321 | 101; 555 | 26.7 |
| The same, and it keeps that weight through its restore and its exit | 68 | 40; 318 | 81; 989 | 160; 649 | 124; 608 | 26.2 |
| The same, with slots that follow the cores | 34 | 33; 129 | 94; 545 | 147; 493 | 128; 783 | 26.6 |
| And a fifth of the host's weight | 53 | 37; 137 | 84; 443 | 138; 318 | 115; 450 | 27.5 |
| And all of it, with offloads that begin at 75% of memory in place of 60% | 17 | 36; 132 | 83; 289 | 121; 296 | 97; 370 | 28.5 |

- **Our wrong guess** was that an init holds the kernel's locks while it waits for a core. A higher weight for it changed nothing, and neither did more workers. Both were taken out.
- **Slots that follow the cores** are 1.5 for each core, times the square of the share of their time that commands are not waiting for a core. That gave 13 to 22 slots in place of 64. Alone it did not shorten the tail, and it was not kept.
  Commands that were taken for quick then filled the express slots in their place.
- **The host's weight** matters only beside other processes, as on this one machine. By default the whole host weighs as much as one of those, and that is spread over 32 cores.
  Raising it cut the tails of forks and parked resumes by a third to a half in three calm runs, and did nothing in a disturbed one. It also moved the wait: the gateway's threads waited for 3 cores in place of 0.6, and the median resident resume took a third longer. It was not kept, as etcd shares that cost.
- **Giving way seems to be needed.** Without it the 16 rollouts that had waited most by the pause had 4.1 and 4.2 s. The comparable runs with it had 3.0 to 3.7.

## The lock is that of sysfs
A third VM gave the cause. We read the kernel stack of every init, worker and thread of the daemon that was in uninterruptible sleep, about 85 times in the 13 s.

A new network device adds its files to sysfs one by one, each under the write lock of all sysfs, and holds the lock of all network devices (RTNL) meanwhile. The daemon took the first lock for reading at each step of each path that it opened there:
two counters of ext4 for each command, and a third whenever it measured a disk. On busy cores each handover between readers and the writer waits for a core, so all builds queue for RTNL. That last step is inferred from the kernel's source and from the cure.

**The cure keeps those three files open,** and two of each sandbox's cgroup, since a read of an open file takes no such lock. It costs five descriptors a sandbox.

| One run each, all disturbed | Stolen; cores stolen at the peak | Stacks in a lookup in sysfs or a cgroup; inits waiting for RTNL | Resident | Parked | Cold | Fork 16 |
|---|---|---|---|---|---|---|
| Before | 185; 3.4 | 1,080; 757 | 38; 201 | 70; 1,042 | 123; 889 | 109; 1,010 |
| The last 20 jails of the pool are kept for wakes and resumes | 123; 2.1 | | 32; 167 | 76; 639 | 129; 841 | 110; 937 |
| **The files are kept open,** with a trace | 165; 4.5 | | 32; 217 | 68; 591 | 124; 793 | 109; 1,001 |
| Both | 188; 2.0 | **213; 24** | 35; 178 | 79; 541 | 128; 540 | 114; 709 |
| Both, and the host's weight | 143; 0.4 | | 44; 124 | 91; 300 | 138; 404 | 118; 381 |

The queue for RTNL all but went, and building fell from 70% of the slowest wakes to about 30%. **The gain in p99 is not established,** as stolen time varied as much as the change did. The kept jails showed no gain, and were taken out.

The cure was measured too late to pass CI, so it is not in the product yet. It is the commits "disk, cgroup: a command looks up no file of sysfs or of its cgroup" and those that follow it.
It lowers the counts of system calls, so it needs `make budgets`, and three alternating pairs on a calm machine. The commits that begin with "lab:" have the reader of traces, the sampler of stacks, the fluid model and each variant.

## What stands in the way
- **Cores.** Commands spent 33 to 63% of their time waiting for one at the peak, with only 24 to 28 of 32 busy. The daemon's threads waited about twice as long as they ran. Every step of a start is a wake-up that pays that.
  The median parked resume takes 70 ms there, and 17 on an idle host. So even with no tail, the bar of 50 ms needs fewer wake-ups in a start, or spare cores.
- **The cgroups' locks.** Opening a cgroup's files to set its limits took 30 to 45 ms of many of the slowest starts. The writer is probably the making and removing of groups when no spare one is clean; we did not confirm that.
- **The host's own disk.** Some stacks show the daemon's reads and ext4's workers waiting behind write-back.
