# Quick calls pass the queue, and slow ones give way

## Problem
On the host rig (16a5dea9, fast disk, 60 probes, a shared machine), a fork's first answer took 211 ms on average and 1,110 at p99. Of those, 156 and 1,030 ms were spent in the queue for a [slot](admission-by-cores.md).
The queue serves first those whose commands have taken longest in all, so a new sandbox goes last, by up to 6 s. Yet the slowest rollouts gained little from that order. They lost most while they ran, as everything that had a slot shared the cores equally:
one grading used 0.87 s of CPU and waited 2.0 s for cores.

## Options
| | Outcome |
|---|---|
| Tell a quick command by its text | Not built. A shell script can do anything. |
| Put quick sandboxes first in the one queue | Not built. They would still wait for a slow command to end. |
| More slots | It helps until the load grows a little more, and every command's own timer then runs for longer. We went from 1.5 to 2 for each core. |
| **Express slots,** half as many again, for sandboxes whose commands have lately used under 25 ms of CPU each | Kept. A sandbox that has just started or has rested qualifies. |
| Express commands that prove slow take the next ordinary slot, so that the express slots stay open | Taken out before it was committed. In the policy's simulation it starved a call for ten minutes, as express commands kept taking the ordinary slots. |
| **A tenth of the CPU weight** after 75 ms, except for those furthest behind, up to a quarter of the cores | Kept |
| The kernel's idle class in place of a low weight (the commit "jail: commands that give way run in the kernel's idle class") | Quicker for short calls, by the table below. But a command there can be starved outright while its timers run, and it would lose its lead over [long jobs](long-jobs.md). |

## Figures
All are single runs on four cores of a busy VM, with the cluster on tmpfs.

Short calls beside six sandboxes that are graded without a pause, with enough slots for all. The variants took turns every 5 s in one run. The times are p50 and p90 in ms.

| | Resident resume | Parked resume | Fork of two |
|---|---|---|---|
| Equal weights | 23, 31 | 43, 54 | 59, 80 |
| A tenth of the weight | 18, 25 | 36, 48 | 45, 57 |
| The idle class | 14, 20 | 29, 38 | 34, 47 |

`BenchmarkBusyHost` with 64 rollouts, `-seed 1 -arrivals 0.55`, which asks for a little more than the cores have. The times are p50, p90 and the worst, in ms.

| | Resident resume | Fork of two | A rollout's wait |
|---|---|---|---|
| Before | 25, 54, 118 | 62, 655, 2,663 | 4,886, 8,102, 9,057 |
| **2 slots a core, express slots, and weights** | 22, 37, 73 | 64, 86, 323 | 4,450, 6,252, 7,489 |
| The same with 3 slots a core | 21, 33, 50 | 53, 83, 93 | 3,841, 5,521, 6,661 |
| The first of those without weights; a test ran beside it | 29, 53, 117 | 90, 192, 304 | 5,690, 8,301, 11,280 |

We kept 2 slots a core. With the express slots that makes 3, which a host of two cores already had, and which bounds how much a command's own timers can lose.

## Who waits at the peak
Three more changes followed from full-size tables of 16a5dea9 and 518a330a. **None has been timed,** as the machine was too disturbed.

**New groups were held back too readily.** In the two worst runs the slowest rollouts had waited 14 s for their forks, with a third of the cores idle. A group waited once any command had queued for 4 s.
But a new sandbox goes last, so that happens as soon as a host has been slightly over its capacity for 4 s, however short the queue is. Holding the next groups back then made them the slowest.
The whole queue must now also be 4 s long, at the rate at which waiting commands have lately been served. The tables do not give the reason for each wait; we ruled the others out by the memory readings.

**A rollout paid twice.** The head start was forgotten at a resume and at a branch, so a rollout that had waited most before the preemption had no lead after it. A sandbox's first command on a host now brings the time in its log of commands.

**Quick calls waited for offloads,** and so for the disk. A sandbox's first command on a host, and those of one that has lately had eight quick ones, now take an express slot in place of that wait, until memory reaches its last mark.
Being quick is not enough here, since a call that uses little CPU of its own can still bring back all its offloaded pages.

## At full size
One calm run each, of one seed with Ceph and probes, on different VMs. 0c206651 has express slots and weights among many other changes, and not the three above.

| | 16a5dea9 | 0c206651 | Bar |
|---|---|---|---|
| Group wait p99, s | 10.6 | 5.8 | |
| The 16 slowest: in the queue; waiting for cores, ms | 426; 1,348 | 142; 500 | |
| Resume p99, ms: resident; parked; cold | 135; 1,520; 2,243 | 130; 705; 452 | 50; 50; 150 |
| Fork 16 p99, ms | 2,092 | 852 | 200 |

**All four bars on latency are missed.** The peak uses 30 of the 32 cores, so every step of a start waits for one, and the medians of a parked resume (82 ms) and of a fork (120) are probably mostly that.
We have not found what delays one parked resume in a hundred by 0.7 s. The next step is to sample the daemon's goroutines during such a wake at full size. A run of 0c206651 with 2,302 core-seconds stolen waited 71 s, half of it for forks.

## Costs
While the cores are busy, a command that gives way runs about half as fast as before in the worst case: three commands share each core, and the favoured ones have a quarter of the cores. Commands with `max_lost` never give way.

The overload test of [admission by cores](admission-by-cores.md#figures) ran once on each build, on two cores of a busy machine. At ten times the capacity all 1,000 commands were right, 26.8 a second against 24.9 before.
Of 240 forks with `queue=5`, 37 started and the rest were refused, against 31. They had answered and been destroyed within 8.3 s, against 9.3. An earlier run, while much CPU was being stolen, was also all right, at 17.0 a second.

## Wrong guesses
- That a command which has taken 75 ms is computing. In a resume of 200 one-core hosts, first answers waited for longer than that, and weights were changed 290,000 times for nothing.
  A sandbox that has used little CPU now keeps its weight. The figures above are from before that change.
- That admission by cores had doubled group wait since 0.2.0. [A profile of both builds](runs/cost-of-c8c979a7.md) found the same CPU in each, and the slow runs were the loop of evictions, which both builds have. The queue and the wait of forks were its symptoms.
- Two runs with weights were three and five times slower, which looked like priority inversion. Their cores were partly idle, and the same settings were quick once the cluster was on tmpfs, so we put it down to other work on the machine's disk.
- Our first comparison of weights showed nothing, since sandboxes that are graded without a pause soon count as long jobs, and were in the idle class in every variant.

## A longer head start
With 300 core-seconds stolen, the mean rollout waited 6 s and the last 13 to 14.5. The head start was at most 6 s, so all who had passed that were served as they came, and those with most calls lost most.

A fluid model of the rollouts tried other rules. It has the profile's turns, thinking and mix of calls, a fixed number of cores for programs, and no memory or disk. With 17 and 15 cores it is close to the full-size runs that lost 72 and 358 core-seconds.
The figures are the worst rollout's wait in seconds, and the share of grades that lost over a second. Each is the mean of three seeds.

| Cores for programs | 19 | 17 | 15 | 13 |
|---|---|---|---|---|
| The mean rollout, under any rule | 2.0 | 2.8 | 5.8 | 11.4 |
| A head start of 6 s | 5.4; 0% | 7.0; 12% | 14.2; 31% | 29.6; 49% |
| The same, with no giving way | 5.3; 0% | 7.8; 18% | 15.8; 37% | 25.6; 52% |
| **Waits count for 18 s more** | 5.4; 0% | 7.0; 12% | 11.8; 29% | 18.8; 43% |
| The same, with half the slots | 5.4; 0% | 6.7; 9% | 10.3; 21% | 17.7; 33% |
| The same, with as many slots as those cores, and no giving way | | 7.2; 0% | 11.0; 2% | 19.0; 8% |

A plain limit of 24 s did as well as counting waits apart (11.0 and 18.1 s against 11.0 and 18.0, with twice the favoured cores), so it replaced the special rule for waits for offloads. A fork's own wait now counts too.
**No real overload has confirmed the gain.** The cost is that on a host that stays overloaded, a new sandbox's first slow command can wait for 24 s behind older ones, in place of 6.

The first row is what stands in the way. Work arrives on the clock, so near the limit each two cores that go double the mean wait, and no order of service changes that. A machine that is 12% slower cannot cost only 12%.
The last row suggests that queueing in front of the cores would keep grades within `max_lost`. [Real runs](tails-of-a-full-host.md#weights-and-slots) of it were stopped before most grades.
