# One host before the pager

*These were the figures of docs/performance.md until the pager and the policy came. [That page](../../docs/performance.md) has the present ones.*

At e69c215 group wait p99 is 15.4 s, which is 5.6 times its
floor where the bar is 1.5. **That leaves out the preemption, and resuming everything takes 80 to 107 s:** the host brings families back no faster than they fit.
The baseline does not finish. [bench.md](../../docs/bench.md) defines the terms, and [scale.md](../../docs/scale.md) has the gates of `breadth`.

| Gate, over three seeds | Bar | Baseline, 6b8de5c | Now, e69c215 | |
|---|---|---|---|---|
| Group wait p99 over the floor's | 1.5x | did not finish | 5.6x, or 12.6 s more | **missed** ([why](../full-host.md), [and](../seats.md)) |
| Resume until answered, p99: resident; parked; cold | 50 ms | 1,528; 2,232; 7,426 | 166; 471; 2,503 | **missed** ([why](../latency.md)) |
| Fork 16 until all have answered, p99 | 100 ms | 5,729 | 3,497 | **missed** |
| Snapshot of 256 pages: stopped, p99; acknowledged, p50 | 10; 50 ms | 137; 134 | 106; 182 | **missed**; the second is worse ([why](../stopping.md)) |
| RAM of an idle fork (worst) | 2 MiB | 1.94 | 1.79 | met |
| Stored over live bytes after compaction | 1.3x | 1.00, at 12 tasks | 1.02 | met |
| Resume at depth 200; 1,000, over depth 1 (worst) | 1.2x | 1.05; 1.11 | 1.04; 1.08 | met |
| 4 KiB into 1 GiB: stored | 3 MiB | 0.02 | 0.02 | met |
| fetched | 3 MiB | 693 | 669 | **missed** ([why](../large-files.md)) |

- **What was run in turn.** `chain` alternated these two commits. `weight` alternated the baseline with f862bf1, an earlier commit of the same day.
  e69c215 ran afterwards, on the same seeds and another VM of the same kind, **not in turn with either**.
- **The floor is seed A's alone:** 2.00 s at p50 and 2.73 s at p99, which makes A's own ratio 3.0. It took 438 s to measure, and B's and C's were cut off at 520 s.
  Three earlier seeds had floors of 2.95 to 3.57 s.
- **The baseline's `weight` figures flatter it.** Each run was cut off at 480 s, so they cover only the 225 to 469 samples taken by then.
  6b8de5c is the first commit after the true baseline, 87116c2, that runs on Linux 6.18.

Unless it says otherwise, each figure is from an otherwise idle 32-core AMD EPYC VM with 128 GiB and Linux 6.18, with two hosts of 16 GiB. Seeds A, B and C are 3253255651,
402211488 and 3596582149, drawn for these runs; D and E are 2026913856 and 1036240946. Every run is shown. In one run, p99 of group wait is the worst group. RAM per sandbox leaves out the page cache, and
core-hours count only the hosts. Each command is an argument to `scripts/performance.sh`. The figures are in [reports/performance.jsonl](reports/performance.jsonl), without the histograms' buckets.

## The full profile
`run e69c215 ceph-in-ram weight 47 SEED`. Ceph keeps three copies and shares the 32 cores. **Its OSDs are on tmpfs,** since three copies
of 25 GB and the hosts' own data exceed the disk, so storage answers sooner than real disks would.

| e69c215 | A | B | C | Pooled |
|---|---|---|---|---|
| **Group wait** p50; p99, s | 6.2; 8.3 | 8.3; 12.7 | 11.4; 15.4 | 8.2; **15.4** |
| **Resume all** until answered; pause all, s | 80; 24 | 93; 25 | 107; 29 | |
| Resume resident: p50; p99, ms | 17; 129 | 18; 564 | 21; 137 | 19; 166 |
| parked | 63; 376 | 70; 507 | 95; 476 | 74; 471 |
| cold | 129; 2,346 | 111; 3,462 | 123; 2,503 | 122; 2,503 |
| Fork 16 | 106; 1,903 | 109; 3,621 | 115; 2,794 | 108; 3,497 |
| Snapshot stopped | 24; 108 | 22; 90 | 27; 146 | 24; 106 |
| acknowledged | 174; 592 | 170; 589 | 215; 586 | 182; 586 |
| RAM of an idle fork, MiB | 1.62 | 1.79 | 1.34 | 1.79 |
| RAM per sandbox; stored, MiB | 6.3; 25.6 | 5.6; 26.7 | 6.2; 26.4 | |
| Correct rollouts per core-hour | 826 | 834 | 831 | 830 |
| Rollouts correct; failed; wrong answers | 914; 0; 0 | 916; 0; 0 | 916; 0; 0 | 2,746; 0; 0 |
| The VM's cores waited for the physical machine, s | 17 | 6 | 9 | |

The pool has 156 groups, 666 forks and 510 of each other sample. The machine's waits are too short to explain the spread. The times by kind of tool call were not kept.

### In turn with the baseline
The same command, in this order.

| | 6b8de5c, A | f862bf1, A | 6b8de5c, B | f862bf1, B | 6b8de5c, C | f862bf1, C |
|---|---|---|---|---|---|---|
| **Group wait** p50; p99, s | none finished | 9.4; 14.6 | none finished | 9.9; 16.2 | none finished | 20.1; 29.6 |
| **Resume all**; pause all, s | timed out at 308; 35 | 76; 23 | timed out at 308; 36 | 86; 25 | timed out at 308; 35 | 88; 26 |
| Resume resident, p99, ms | 1,425 | 1,582 | 1,528 | 1,731 | 1,590 | 2,346 |
| parked | 1,893 | 1,903 | 2,113 | 1,828 | 2,836 | 2,567 |
| cold | 12,046 | 1,766 | 9,529 | 2,370 | 7,426 | 4,227 |
| Fork 16 | 5,758 | 1,757 | 3,731 | 2,243 | 6,022 | 11,633 |
| Snapshot stopped, p99; acknowledged, p50 | 137; 161 | 322; 197 | 471; 126 | 371; 191 | 55; 131 | 244; 213 |
| RAM of an idle fork, MiB | 1.88 | 1.77 | 1.82 | 1.52 | 1.94 | 1.54 |
| Correct rollouts per core-hour | | 880 | | 838 | | 819 |
| Rollouts correct; failed; wrong answers | 138; 742; 0 | 914; 0; 0 | 121; 753; 0 | 916; 0; 0 | 130; 762; 0 | 916; 0; 0 |
| The VM's cores waited, s | 5 | 2 | 3 | 3 | 5 | **347** |

From f862bf1 to e69c215, the tails of resident and parked resumes fell to a third or less, and a snapshot's median stop from 99 ms to 24. On A and B group wait fell too; f862bf1's C was
on a busy machine. **Resuming everything became 6 to 21% slower,** and on A and B so did the tails of cold resumes and forks.

## Against sandboxes per host
![Group wait, rollouts per core-hour, resuming and refusals against sandboxes per host](density.svg)

`density e69c215 TASKS A`: one run of each size on one VM, with no probes, on Ceph in RAM with **one copy**, since three of 70 tasks do not fit. The bench's calls queue for room,
so the script also asks the host for one more sandbox each second until the preemption, without queueing.

| Tasks | 12 | 24 | 47 | 70 |
|---|---|---|---|---|
| Group wait p50; p99, s | 2.7; cut off | 3.5; 5.0 | 6.7; 8.7 | **302; failed** |
| Resume all, s | 3 | 10 | 91 | 294 |
| Correct rollouts per core-hour | | 947 | 873 | |
| Tries refused | 0 of 20 | 0 of 32 | 0 of 52 | 30 of 305 |
| Rollouts correct; failed; wrong answers | 245; 1; 0 | 476; 0; 0 | 914; 0; 0 | 1,259; 89; 0 |
| The VM's cores waited, s | 9 | 43 | 60 | 36 |

**At 70 tasks admission refuses, but too little, and the host still collapses.** Every refusal said that what the sandboxes were using had lately not fitted in memory. 17 groups of 77 failed,
the first on a tool call's deadline, and the run was cut off at 780 s. The run of 12 tasks was stopped at 236 s for lack of time, with one rollout of 246 unfinished, which counts as failed.

## `chain`
`run COMMIT directory chain 1 SEED`, in turn, on an idle VM of **8 cores** with Linux 7.3 (`MEMORY=8GiB HOST_CACHE=2GiB`). No answer was wrong.

| Seeds A; B; C | 6b8de5c | e69c215 |
|---|---|---|
| Depth 200 over depth 1 | 1.04; 1.03; 1.05 | 1.02; 1.01; 1.04 |
| Depth 1,000 over depth 1 | 1.11; 1.05; 1.02 | 1.08; 1.07; 1.05 |
| 4 KiB into 1 GiB: fetched, MiB | 693; 693; 692 | 669; 669; 669 |

## 12 tasks on Ceph, in turn with the baseline
`run COMMIT ceph weight 12 SEED`, with OSDs on disk, in this order. **These are two pairs, not three, of older code on older seeds,** so no p99 here has a gate's 500 samples.

| | 6b8de5c, D | a6968d1, D | 6b8de5c, E | a6968d1, E |
|---|---|---|---|---|
| **Group wait** p50; p99, s | 30.2; 43.8 | 3.5; 4.7 | 38.9; 50.1 | 5.1; 7.5 |
| **Resume all**; pause all, s | 2.6; 9.0 | 3.0; 8.7 | 3.9; 17.5 | 4.1; 11.5 |
| p99 over the floor's (2.95 and 2.81 s) | 14.9x | **1.6x** | 17.8x | **2.7x** |
| Resume resident: p50; p99, ms | 18; 37 | 15; 46 | 20; 57 | 18; 51 |
| parked | 57; 132 | 40; 131 | 67; 420 | 51; 127 |
| cold | 330; 768 | 110; 287 | 371; 970 | 132; 753 |
| Fork 16 | 107; 362 | 69; 267 | 139; 441 | 95; 362 |
| Snapshot stopped | 23; 72 | 17; 76 | 22; 62 | 19; 105 |
| acknowledged | 218; 412 | 114; 318 | 234; 598 | 146; 298 |
| RAM of an idle fork, MiB | 1.83 | 1.47 | 2.26 | 1.59 |
| Correct rollouts per core-hour | 507 | 891 | 440 | 813 |
| Rollouts correct; failed; wrong answers | 248; 0; 0 | 248; 0; 0 | 246; 0; 0 | 246; 0; 0 |
| The VM's cores waited for the physical machine, s | 279 | 44 | 374 | 149 |

The physical machine was busier here than in the full runs, which waited 6 to 9 s. The tail of a snapshot's stop is worse than the baseline's in both pairs.

## Without Forkyard's forks
`run d96623a directory weight 3 D`, once with `--samples 0` and once with `--from-scratch`:

| 70 rollouts | Group wait p50; p99, s | Resume all; pause all, s | Per core-hour | Stored per sandbox, MiB |
|---|---|---|---|---|
| Forked | 2.3; 3.3 | 1.0; 1.3 | 1,359 | 25 |
| Each prepared from scratch | 34.1; 36.1 | 0.5; 47.2 | 273 | 77 |

`runsc D` takes one `weight` task through five rounds under Debian's gVisor (0.0~20221219, ptrace platform), with every answer checked. It runs alone and saves to local disk,
so it compares best with a parked resume: 40 to 51 ms at p50 among 250 sandboxes. That release is old, and its KVM platform hung in our one try.

| runsc, least to most | Checkpoint, ms | Restore until answered, ms | An answer while running, ms | Image, MiB |
|---|---|---|---|---|
| With its written files | 1,186 to 1,447 | 1,313 to 1,704 | 80 to 105 | 226 |
| Memory alone | 296 to 453 | 610 to 663 | 84 to 123 | 91 |

## Not measured
The full profile on Ceph with real disks, or at any commit after e69c215. Where between 47 and 70 tasks admission begins to refuse, and anything above 70.

## To reproduce
    scripts/performance.sh all 6b8de5c e69c215 3253255651 402211488 3596582149

It builds both commits, touches memory first (such a VM is slow at a page's first use), runs each measurement above with the two commits in turn, and draws the plot.
`steps` in place of `all` lists the commands. The figures came from those commands, run one by one on several VMs. **`all` has not been run in one piece;** it needs over three hours.
