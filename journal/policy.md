# One policy

This replaces the rules of [full-host.md](full-host.md) and [seats.md](seats.md), and fixes the last section of [ceiling.md](ceiling.md).

## Problem
An outside review counted about 190 constants in 15 loops that decided on memory, disk and cores, with 17 thresholds on three scales, no unit tests and no metrics.
Some were fitted to the benchmark. And they failed together: 96 forks of 64 MiB froze a host of 3 GiB for good. Parks were refused for lack of disk, one parked
sandbox was still woken every 250 ms, and the only cure for a short disk waited for a *held* sandbox, which a frozen one never becomes. The pause that followed lost 16 at the host's outer limit.

## Design
`host/policy` is a pure function from samples to actions, with four marks on one scale; its package comment has the table. `host/governor` samples, acts and counts.
The freeze at the ceiling stays a loop of its own, as it must act within milliseconds. What is new, beside the shape:

- **Offloading follows the working set,** and not a fixed 15% of the ceiling. A host with memory to spare offloads nothing.
- **When memory and disk are both spent, sandboxes move to storage,** and those that want to come back have room made for them.
- **A pause has its memory kept for it.** The sandboxes' capacity is the host's memory less what its own processes really hold and 384 MiB. A pause captures only as many at once as there is memory for.
- **One queue.** Forks wait in order of arrival, which they keep from host to host, behind resumes and behind branches of running rollouts.
- **New groups are admitted on the working set,** in which a family counts with the most that it has had loaded, and on the time that sandboxes stand still for memory.

## Taking turns: three designs
`TestAnOverfullHostMakesProgress` has 48 sandboxes rewrite 64 MiB each, three times, on a host of 1 GiB. These are single runs on a shared and very busy machine, so only the counts mean much.
`TestNobodyStarvesOnAnOverfullHost` simulates 144 on 3 GiB for ten minutes.

| | The real test: parks and moves for 144 calls; the longest call | The simulation's longest call |
|---|---|---|
| 1. As before: wakes pass at a fixed rate even without room, and the longest resident is parked | 369; 122 s | not yet written |
| 2. A turn protects a sandbox for 5 s. Turns are given while the protected fit, and the others are then parked | 169; 36 s | 198 s |
| 3. **A turn begins only once its memory is free**, and a command that starts late in a turn queues for a new one | 93; 26 s | 29 s |

In 1 a sandbox was often parked again before its call had ended. Design 2 passed the real test, and only the simulation showed what was wrong with it: all turns ended and began together, the
newcomers grew into the freeze while the others were still being parked, and so their turns were wasted. The simulation then found one more way to starve, for 252 s: a sandbox that had just come back
from storage was idle for a moment, and was sent there again.

## Ten minutes of it
`go test ./test/e2e -run Overfull -overfull 10m -overfull-mib 2048`, on an otherwise idle machine of 8 cores: 96 sandboxes rewrite 64 MiB each without a break, on a host of 2 GiB with a disk of 6 GiB.
The bar is an answer from each at least once a minute, and then a pause that loses none.

| | Rounds each | The longest call, s | The pause, s | |
|---|---|---|---|---|
| The first run | 10 to 29 | over 60 | 2 | **Failed** after three and a half minutes. None was lost. |
| With the two fixes below | 66 to 92 | 33 | 9 | Passed, with 1,064 moves to storage. |
| The same, with the pager | 49 to 82 | 32 | 11 | Passed, with 1,049. But 150 parks and 203 offloads failed and were tried again, against 10 and 13; we did not look why. |

In the first run the disk ran full while sandboxes held next to nothing of it, and resumes waited. We infer that the chunk cache had it: each pack that a move writes is cached, and only 165 trims finished where four a second were asked for.
The cache now takes nothing while less than 2 GiB is free. And a call whose sandbox is moved keeps its place in the queue, where it used to go to the back.

## Wrong guesses
- **That only memory needs turns.** A sandbox that was waiting to resume had the largest one moved out for it, which was the one that had just come back. Four writers chased each other out
  for minutes. `TestHostDisk` passed all the same, but took from 20 s to over 150; it takes 22 now that the disk has turns too.
- **That a resume needs no disk.** To keep parks from shutting resumes out, we let those in with 1.1 GiB free in place of 2. But a restore copies the files that are open for writing, and nothing can hold that.
  Four writers came back together and filled the disk, so that none could be paused (`TestHostDisk` caught it). A host now remembers the size of the files of the sandboxes that it has moved, and asks 2 GiB for any other.
- **That evicted bytes measure the missing part of a working set.** We first added them up over 5 s. But the same few heaps are dropped and read again, 11 GB of them in a run that has 1.6, and a group of the ordinary job was kept waiting for 26 s.
- **That a working set above the mark is reason enough.** With families counted by the most that they had had loaded, and a mark of 80% once one had been dropped, the same group waited for 44 s,
  nearly half of it beside idle cores. [seats.md](seats.md) had found that too. Calls must now be piling up as well, and the mark is the one that the policy has anyway.

## What was deleted
| | Why |
|---|---|
| The pacing of resumed families | It moved waiting out of the measured number. All families now load at once. |
| Sparing a sandbox that had been snapshotted twice in 10 s | It recognised a probe. |
| Parking the briefly idle later; the overload sign and its pacing; the quota on long jobs ([long-jobs.md](long-jobs.md)) | No gain was ever shown. |
| The warden's limit on the host's own page cache, and its reclaiming | The same. It was the last policy outside this package. |
| Loading a piece out of turn; a false `EINVAL` to overlayfs | The same. |
| Making commands and read-ahead wait above 97% | It was a call from lazyfs up to the host, and was never run without. |

These went together, and were not given a run each. Cutting a small save into a few packs stays, as [small-saves.md](small-saves.md) shows its gain.
So do short time slices for the host's threads, on the strength of [latency.md](latency.md#short-slices), and with doubt: in `BenchmarkLongJobs` a neighbour's resume had a p50 of 14.1, 12.9 and 11.6 ms with them, and 14.7 and 12.5 without.

## The job at a quarter of its size
12 tasks and a group every 4 s, on two hosts of 4 GiB that share 8 cores, with a directory as the store and no probes. Seed 50669080, whose floor is 1.54 s at p50 and 1.92 at p99.
All of it is from before the pager. The rows are in the order in which they ran. Every answer was right, and no rollout failed.

| | Group wait p50; p99, s | Pause; resume all, s | The host's CPU, s | A group waited for room, s |
|---|---|---|---|---|
| 82fd3f2 | 4.2; 27.4 | 11; 39 | 782 | not counted |
| First version: evictions count as working set | 5.4; 28.6 | 11; 6 | 816 | 26 |
| Second: families count by their peak, from 80% | 11.0; 47.5 | 19; 13 | 921 | 44 |
| 82fd3f2 | 5.7; 29.9 | 19; 21 | 840 | not counted |
| **As it stands**, with the deletions above | 7.9; 8.9 | 13; 8 | 817 | 0 |

A run has 14 groups, so its p99 is the slowest. The two runs of the same old code differ by a third, so **only large differences mean anything**: the job does not collapse, resuming
everything is two to four times quicker, and the slowest group no longer waits half a minute. The median group is slower. We infer that the waiting which pacing hid is now counted, and that the group which used to
be kept out now competes. The policy alone comes nowhere near 1.5 times the floor: the host still drops and reads again 6 to 7 GB of heaps in use, before the pause and again after it. Nothing was run at full size, nor with more tasks than fit, so **the refusal for a working set has not been shown to keep an overloaded host's throughput up.**
