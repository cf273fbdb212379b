# Keeping a full host short of its hard limit

**This did not succeed,** and [a later design](write-behind.md) replaced its ration. The steps below shorten the mean wait, but the host still reaches its limit, and no run beat the one from before them.

## The problem
These are single runs of the rig on 32 idle cores, with Ceph and probes, on seed 3132667432, whose floor is 3.69 s at full size. Half size is 24 tasks that think twice as fast.

| ca21a902, with the fix for workers | Worst group, s | Read; written, MiB a rollout |
|---|---|---|
| Full size, 16 GiB | 16.0 | 93; 51 |
| Half size, 8.5; 10; 20 GiB | 8.8; 9.5; 5.2 | 96; 52, 84; 55, 47; 45 |

`scripts/host_timeline.py` showed that most time is lost in two spells, before the pause and after the resume. In both, written pages pile up until the host touches its hard limit.
In a profile at half size, on a disturbed VM, the kernel's reclaim then took two cores, over a third of that in the daemon. With 20 GiB it did not show.

| Of 16 GiB | Bases | File cache | Kernel | Our heaps | Written pages |
|---|---|---|---|---|---|
| Charged to our processes | 6.1 to 6.7 | 2.4 | 0.6 | 1.8 | |
| To sandboxes | | 0.5 | 1.7 | | 0.7 to 3.4 |

## What was tried
- **A:** [huge buffers](huge-buffers.md), and CPU time read only of sandboxes that ran.
- **B adds,** above 91.5% of the limit: offloads do not wait for a call to settle, idle sandboxes lose their file names, and a sweep waits up to half a second for offloads that are behind (`policy/limit.go`, `pager/ration.go`).
  It also takes scattered writes for a [habit](quick-return.md). Alone, that took the early calls of `BenchmarkReturn` from 54, 48 and 51 ms to 42, 46 and 37, on a busy machine.
- **C adds** that commands which wait for the disk give up their slots (0dcce14d), and that files in use are dropped at 91.5% in place of 88 (ea9ee6b6).

All are at full size on a26efc57, on a second VM, in the order B, C, A, C, B, C. Its disk wrote 1,490 to 2,070 MiB/s in a short test, and read 2,070 to 2,700.
**Each run was cut off 25 s after the resume, so these are lower than group wait.** They are a rollout's time in calls until then. None had a wrong answer or an `Interrupted`.

| | Worst, s | Mean, s | Pause, s | Resume, s |
|---|---|---|---|---|
| A | 24.1 | 7.2 | 18.8 | 9.3 |
| B | 19.3, 20.6 | 6.1, 6.6 | 19.4, 15.4 | 9.6, 8.4 |
| C | 16.0, 20.2, 18.8 | 4.7, 5.7, 5.5 | 16.4, 20.0, 16.0 | 8.9, 9.7, 8.3 |

The first of B and the first two of C lost 49 to 114 core-seconds to other tenants. The old build did not run on this VM, so we do not know whether A is slower than it, or the VM is.
**B is in the tree,** on only two runs against one. C looks better, but has not been through the end-to-end tests.

## What is not understood
In most runs, writes fall from about 520 MiB/s to 400 or less some 35 to 55 s in, **before** the limit is reached, and with cores idle. Everything else follows from that.
The short test of the disk cannot see a limit on sustained writes. Measure that first, and the time that a write holds its turn.
If the disk is the cause, only fewer written bytes will help: [compressed offloads](compressed-offloads.md), [cloned files](cloned-files.md), or no copy on disk of what a resume fetches.

**Wrong guesses.** That the disk's 1,100 MiB/s were all due to small pages: the pause now reads 1,050 to 1,200. That rationing returns would be enough: pages that are written for the first time are not rationed.
