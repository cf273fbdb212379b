# Writing offloads in the background, and a host that does not collapse

## Problem
An offload kept its process stopped, and its memory in use, until the disk had taken every page. When the disk fell behind, written pages piled up until the host reached its hard limit.
There every allocation reclaims, and the kernel walks the shrinkers of hundreds of cgroups each time: `shrink_slab` took over 60 core-seconds of one run below. The host also evicted bases and files that were in use, and read them again.

## Design
| Part | What it does |
|---|---|
| The backlog (`pager/backlog.go`) | An offload that gets no turn at the disk within 15 ms leaves its [compressed bundles](compressed-offloads.md) in a tmpfs file, and up to eight writers drain that. A call that comes meanwhile reads them from there. A write that fails stays in memory. |
| Slots that dwindle (`policy/limit.go`) | While over a 64th of the host's memory is on its way out, the host has all its slots for commands at 88% of its memory, and none at 95%. A command that has not begun has no timer to lose. |
| A longer head start | Waits for offloads counted for up to 18 s in the order of the queue, beyond the usual 6. [All waits now do](who-gives-way.md#a-longer-head-start). |
| Turns that follow the disk (`pagecache/turns.go`) | Large reads and writes had 4 and 3 turns. They get up to 16, for as long as each takes under 15 ms. |
| A resume that waits for the disk (`cache/mirror.go`) | [Fetching ahead](warm-resume.md) runs at most 256 MiB in front of the disk. |

In `weight` each dirtied page also changes 16 bytes of its neighbour, which becomes a delta. So a MiB of written memory takes 0.31 MiB in the backlog.

**Deleted:** the ration of [the last attempt](short-of-the-limit.md), which held a sweep for up to half a second inside its command. It did not limit first writes, and the waiting command kept its slot.

| Not built | Why |
|---|---|
| The kernel's page cache as the backlog | A write that fails later loses the only copy, where a failed offload loses nothing. The kernel's flusher also queues far more than a few MiB in front of reads. |
| Writing pages ahead and leaving them in place, as the prototype did | It compresses and writes on hosts that never run short. The backlog absorbs the same burst, at a third of the memory. |
| Holding only the calls that add memory | To halve the rate of writes for 30 s, every rollout must lose 15 s, whichever of its calls waits. |

## Runs
The rig, on seed 731502846, on eight cores of a machine that others were using. Its slow disk was served from the same cores. Each is one run, **cut off 50 s after the resume**, so the figures are a rollout's time in calls until then, and are lower than group wait.
None had a wrong answer or an `Interrupted`.

| Build | Disk, MiB/s | Worst; mean, s | Most memory used | Stolen, core-s |
|---|---|---|---|---|
| 16a5dea9, before | 80 | 46.2; 24.8 | 100% | 347 |
| Compression, the backlog and the first gate (0854f049) | 80 | 6.8; 2.7 | 89% | 29 |
| The same | 40 | 50.6; 22.0 | 100% | 20 |
| Slots that dwindle (504e21ca), with cloned files and the warm resume | 40 | 28.5; 13.6 | 96% | 100 |
| The same at 1694a833 | 40 | 27.5; 11.1 | 100%, in one sample | 39 |
| The same | 80 | 6.6; 3.2 | 93% | 43 |

The first row is no fair baseline, as far more CPU was stolen from it. Earlier builds had waited 25 and 35 s on rigs with faster disks than this.
On another VM, whole runs of 16a5dea9 and of 518a330a, which has the second row's changes, had a group wait of 30.6 and 23.4 s. They ran side by side with a third rig, and lost much CPU.

At full size, on seed 2742857622, with Ceph and probes, each build ran twice on a VM of its own whose disk sustained 2,500 to 3,100 MiB/s. **The later builds have other changes too,** so only the second row is close to a measure of this work alone, and it was no gain.

| Build | Group wait p99, s | Stolen, core-s |
|---|---|---|
| 16a5dea9, before | 10.6; 36.3 | 7; 142 |
| 518a330a: compression, the backlog and the first gate | 12.2; 37.0 | 29; 977 |
| 0c206651: slots that dwindle, with cloned files, express slots and the warm resume | 5.8; 70.8 | 9; 2,302 |

The turns that follow the disk, the eight writers, the longer head start, the resume that waits, and uncompressed offloads on busy cores came after all these runs. **None of those five has been measured alone.**

Three whole runs of the rig later had all five, and [a head start for every wait](who-gives-way.md#a-longer-head-start). They ran side by side on one VM, on seed 7731, while 143 core-seconds were stolen from it. None had a wrong answer or evicted a base.
They also had [two changes to starts](tails-of-a-full-host.md#the-lock-is-that-of-sysfs) that are not in the product.

| Disk, MiB/s | Worst; mean rollout, s | Of the mean, in the queue | Pause; resume, s | `Interrupted` |
|---|---|---|---|---|
| 80 | 7.3; 3.0 | 0.05 | 21.7; 11.0 | **100** |
| 40 | 14.2; 5.2 | 1.8 | 23.4; 14.5 | 0 |
| 40, and sandboxes with over 1 MiB are offloaded while the disk is behind, in place of 4 | 13.2; 4.5 | 1.0 | 24.9; 9.8 | 0 |

So half the speed took 1.9 times as long, in this one pair. **The reason for the 100 interrupted commands was not recorded,** and they fail that run. The third row is within the noise of one run, and was not kept.
One later run of 567c6929 at 80 MiB/s, on the same seed and without those two changes, had no interrupted command and no wrong answer. It ran alone on another machine, from which 308 core-seconds were stolen.
Its group wait was 5.8 s at p99, or 1.75 times the floor, its pause took 9.7 s, and its resume 5.8 s. So the 100 remain unexplained.

## What stands in the way
- **Half the disk's speed took four times as long at 1694a833, where the bar is two.** In the 50 s after the resume the host wrote 1.6 GiB from its daemon and 0.36 from lazyfs, to a disk that takes 2.0, and most of that comes in the first 20 s.
  The backlog had room for 0.6 GiB. So the mean rollout must lose about 8 s, and did. The worst lost 21, which the longer head start is meant to even out.
- **Heavy stealing still brings the host to its limit.** In the run that lost 8 to 12 cores for two minutes, private memory reached 8.1 GiB while 118 MiB/s were written. Above 91.5% the backlog may not grow, so offloads wait for the disk just when compressing would free most.
  That rule protects a host from one vast process whose pages do not compress. Letting small offloads pass it is the next thing to try. The slowest rollouts of that run lost half their time in forks that admission held back.

## Wrong guesses
- **That the gate could go by the working set.** The first one closed at 81.5% of that. But the working set leaves out dirty page cache and the kernel memory of our own processes, which were 9% of the host. At half speed the host sat at its limit, and a whole run on another machine had 84 commands `Interrupted`.
  It was also all or nothing, so each opening let in enough commands to pass the limit. Used memory, after the host has dropped what it can, needs no such list.
- **That two writers keep any disk busy.** At full size (518a330a) the backlog grew to 2.4 GiB on a disk that sustains 2,500 MiB/s, while 300 were written, and the 16 slowest rollouts queued for 3.7 s.
  Three turns of under 1 MiB give that rate if each takes 7 ms, and the two writers shared them with up to 16 write-backs. This was inferred and not traced. It may also be what [the last attempt](short-of-the-limit.md#what-is-not-understood) did not understand.
