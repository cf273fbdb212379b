# Hogs give way

## Problem
Beside five offenders, neighbours' p99 may at most double. On a shared machine it was 2.1 to 3.6 times ([attack review](runs/attack-review.md#noisy-neighbours)),
and we hoped that the load was to blame. On an idle machine of 8 cores it was **worse: 4.7 to 6.6 times**. The smoke profile alone keeps those cores busy, so each one that
an offender takes makes a queue. Ten offenders had the same share as ten rollouts, and the flood's bytes were carried by the daemon and the gateway at theirs.

## Tried
`BenchmarkNeighbours` on that machine (Linux 7.3, no kernel preemption, a tick of 4 ms): group wait p99 in seconds, alone and then among offenders, three pairs each.

| | Pairs | `read` p50, ms | `grade` p99, ms |
|---|---|---|---|
| Equal shares | 1.08, 7.14; 1.38, 9.13; 2.07, 9.70 | 8, 43 | 768, 6,023 |
| A hog has 1/32 of its weight; floods are slowed; a host that serves calls beside hogs weighs more | 2.05, 4.18; 1.09, 3.43; 2.34, 4.46 | 9, 156 | 1,283, 1,865 |
| The same, with hogs in the kernel's idle class | 1.10, 2.66; 1.77, 4.87; 1.78, 3.25 | 10, 111 | 990, 1,903 |

Then single runs among offenders, to find why a trivial call still took 100 ms:

| | Group wait p99, s | Resident resume p50; p99, ms |
|---|---|---|
| 1/32, and a quota for the fork bomb | 4.06 | 167; 490 |
| 1/32, with no fork bomb at all | 2.98 | 114; 433 |
| Idle class, and that quota (**kept**) | 3.17, 2.70 | 75; 290 and 74; 362 |
| The same, with no spinner | 2.24 | 39; 305 |
| The same, hogs' time slices 8 ms | 4.02 | 159; 493 |
| The same, hogs' time slices 0.1 ms | 3.51 | 87; 466 |

**Wrong guess:** that it was all the fork bomb, whose forks lock the libc that everybody maps. Taking it away left most of the delay. Its quota stays, as the p99 of forks
and resident resumes was lower in each run that had it. A call is a chain of wake-ups, and each may find a hog on its core. The idle class gives way at once to a sibling,
but not to the daemon, the gateway or another host's sandbox, which are above or beside its parent. Longer slices made that worse; shorter ones did not make it better.

## Chosen
A sandbox whose CPU time, fading over 30 s, passes 4 s is a hog until it is under 3 s. Unless it is penned (below) it uses any idle core, and on a host that is flat out still gets about a ninth of one.
It has its weight back for captures, cures and thaws, which have deadlines. [docs/security.md](runs/earlier-builds.md#neighbours) has the last measurements.

## Which offender does what
On 32 cores, seven kinds of call still took over twice as long. The smoke profile overloads 8 cores by itself, so we timed a light load in its place: four loops that resume, park,
snapshot and fork a sandbox with a heap of 32 MiB, for 7 s, beside one kind of offender on each of two hosts. Single runs on 8 cores at f862bf1, p50/p90/p99 in ms. A p99 here is the worst or second worst sample.

| Beside | Cores busy | Resident resume | Snapshot acknowledged | Fork 4 |
|---|---|---|---|---|
| Nobody | 25% | 10/12/17 | 13/17/21 | 27/32/37 |
| A fork bomb | 25% | 10/14/16 | 10/15/22 | 24/36/64 |
| A memory hog | 49% | 13/18/22 | 14/20/24 | 36/44/53 |
| A flood | 52% | 11/20/42 | 14/22/80 | 40/51/96 |
| A disk filler | 52% | 13/28/**110** | 20/70/**127** | 42/68/103 |
| A spinner | 99% | **23**/32/49 | **27**/38/59 | **60**/76/113 |

The spinner moves the median, the filler makes the tail, and the flood costs the daemon, the gateway and the client as much as 3 cores between them. **Wrong guess:** that cores were free, so that it had to be a
lock. A spinner takes every core, however many there are. No lock stood out in `perf`, nor in a few dozen samples of waiting threads' stacks.

| Tried, single runs | Resident resume | Snapshot acknowledged | |
|---|---|---|---|
| A spinner, as it was | 22/33/43 | 26/41/63 | |
| with a weight of 1 in place of the idle class | 25/37/60 | 26/41/63 | |
| held to a quarter of the cores by affinity | 11/15/18 | 13/19/22 | The best, but programs would see it, and could be refused a core |
| moved to an idle group above the hosts | 14/19/34 | 16/24/35 | See the end |
| with a quota of a quarter of the machine | 21/31/36 | 27/41/51 | |
| of an eighth | 15/22/32 | 18/26/32 | **Kept** |
| A filler, as it was | 13/38/72 | 17/95/187 | Its loop device passes on 128 requests of 1.25 MiB |
| with a queue of 4 requests of 256 KiB | 11/16/25 | 15/21/43 | **Kept** |
| throttled to 128 MiB/s | 9/12/18 | 11/19/28 | Slows honest writers, and on v1 the rule goes in the root group |

HTTP/2 frames of 256 KiB carried 250 MB of output 10 to 22% sooner in three pairs, but did nothing for neighbours. Nor did sending a flood in larger pieces. Neither was committed.

## The pen, the short queue and the slowed flood
- A sandbox *has company* if its host has served another, that was no hog, within a minute.
- A hog with company that has not paused for 5 s is *penned*: it has an eighth of the cores, and at least one. That scales with `cpu_weight`, so 800 lifts it.
- With company, output beyond 8 MiB is slowed. That used to wait for a crowded machine, but the gateway is shared even when cores are free.
- A disk that has written out 64 MiB gets the short queue. Changing a queue waits for the kernel to drain it, so forks do not get one from the start.

Three pairs in turn on 8 cores, each offender alone. The last two rows ran with hogs at a small weight, and the first with the final code.

| | p50 before | after | p99 before | after |
|---|---|---|---|---|
| Spinner: resident resume | 26, 24, 26 | 16, 15, 15 | 48, 47, 45 | 29, 33, 30 |
| Filler: snapshot acknowledged | 18, 21, 23 | 13, 19, 17 | 62, 75, 149 | 30, 37, 39 |
| Flood: resident resume | 10, 17, 15 | 9, 12, 14 | 27, 39, 31 | 20, 28, 25 |

With nobody beside it, a resident resume had a p99 of 12 to 23, and a snapshot of 16 to 31. The flood's gain is the least sure: in one pair the other calls' p99 was worse, 64 to 77 against 34 to 48.

**It does nothing for a machine that is flat out.** With all five offenders and the smoke profile on 8 cores, fork 16 took 702/3,550, 450/1,454 and 520/1,663 before, and 311/1,303, 457/1,757 and 610/1,520 after.
A resident resume's p99 was worse each time: 878, 905 and 1,056 before, and 1,056, 1,329 and 1,161 after.

**Nor is the bar met on 32 cores.** There we ran the smoke profile twice alone and twice among offenders, with hogs at a small weight, on a shared machine. In the first pair
10 of 17 kinds of call were over 2x, the worst 4.6x. In the second 2 were, the worst 4.3x. In each, two more were at 2x. A quota does not keep cores empty: a spinner's threads were runnable for a third of the time, to use an eighth.

## The idle class stays
We suspected it of starving a hog that held a kernel lock, when `StallsGoUnnoticed` failed once. That failure had [another cause](flaky-tests.md#looking-for-the-next-one). A hog does wait longer: beside two
busy loops a core, at most 0.51, 0.51 and 0.52 s, against 0.05, 0.07 and 0.08 s with 1/32 of its weight (84d4391, taken out). But with that weight and the pen, fork 16 on a machine that was flat out had a p50 of
712, 874 and 857 ms, against 547, 716 and 691 with the idle class and no pen.

## Costs
- An honest build is a hog. On a host that is flat out it waits for all short commands, and so do that sandbox's next commands, for up to half a minute.
- **A long, wide build with company is penned even if cores are idle.** On 8 cores, 13 s of work for all of them took 55 s, and 2.7 s of it took no longer than before. Raise its `cpu_weight`.
- `cpu_weight` sets how soon a sandbox becomes a hog, but hogs share what is left equally. Each has its own pen, so eight can still fill a machine.
- Company is counted for each host. A hog that is alone on its host is not penned for another host on the same machine, nor a flood slowed for the gateway's sake.
- With company, a command's output beyond 8 MiB comes at 20 to 32 MiB/s.
- With the short queue, writing 2 GiB took 3.0, 3.6 and 4.1 s against 3.0, 3.1 and 3.9, and reading it back 0.8, 1.3 and 1.1 s against 0.6, 0.7 and 1.1. Disk bandwidth is still not shared out.
  A host that is killed leaves such a loop device's queue short for its next user.
- A fork bomb's init shares its quota, so a call to that sandbox can take half a minute (35 s once, and probably the cause of a wait of 79 s).

## What to try next
An idle group *above* the hosts, which hogs are moved into. Then every other thread takes a hog's core at once, and a build keeps all idle cores, so the pen could go. It was the best that we saw on
32 cores under the light load with all five offenders: a resident resume took 15/20/25 against 11/12/14 alone, and fork 4 took 33/42/44 against 24/25/26. We only moved the processes by hand, once. It needs cgroup v1,
takes hogs out from under [the brake's](ceiling.md) quota, and lets any other program on the machine starve them.
