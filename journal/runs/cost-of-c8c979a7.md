# The fixes since 0.2.0, under the main job at full size

[Admission by cores](../admission-by-cores.md) had the bar that group wait on `weight` be no worse than in 0.2.0 (7865d2df). **c8c979a7 misses that bar.**
Its median run waited 15.9 s at p50 against 7.5 s, and 26.6 s at p99 against 11.4 s. It was worse in all three pairs, and the ranges do not overlap.
[A second comparison](#with-and-without-the-limit-on-slots) found that lifting the limit on slots does not win the time back.

## Method
Each run was `LIMIT=490 scripts/performance.sh run COMMIT ceph-in-ram weight 47 2742857622 --hurry`, with probes and two hosts of 16 GiB, on an otherwise idle AMD EPYC VM of 32 cores and 128 GiB.
The seed was fresh, and the same for all six runs. The builds took turns, the old one first, and the script and the driver of c8c979a7 measured both.
Before the first run came `scripts/performance.sh prepare`, and a `smoke` run of one task on each build. No floor was measured, and no run was left out.

The disk sustained 2,420 MiB/s in one test of 40 s before the runs. The machine of [earlier runs](../host-rig.md) sustained 320, so their times do not compare directly with these.

## Figures
**All six runs ended whole, each with 914 correct rollouts, and no wrong answer, failed rollout, retry or `Interrupted`.** Semicolons separate runs, in their order.

| | 7865d2df | c8c979a7 | Do the ranges overlap? |
|---|---|---|---|
| Group wait p50, s | 5.9; 7.5; 9.4 | 15.9; 36.0; 14.1 | No |
| Group wait p99, s | 9.2; 11.4; 17.8 | 26.6; 52.4; 20.8 | No |
| Stolen CPU, core-seconds | 32; 7; 73 | 92; 257; 253 | No |
| The hosts' CPU, core-seconds | 3,201; 3,205; 3,417 | 3,604; 3,850; 3,711 | No |
| Correct rollouts per core-hour | 1,028; 1,027; 963 | 913; 855; 887 | No |
| Pause all, s | 16.5; 16.4; 18.0 | 20.9; 17.6; 22.5 | Yes |
| Resume all, s | 8.6; 8.1; 9.3 | 10.7; 9.7; 11.2 | No |
| The preemption's wait for forks under way, s | 0.1; 0.0; 0.2 | 16.3; 8.5; 10.4 | No |
| Fork 16 until answered p50, ms | 136; 143; 187 | 235; 131; 237 | Yes |
| Fork 16 until answered p99, ms | 2,166; 3,639; 4,693 | 8,539; 25,455; 6,236 | No |
| Resume resident p50, ms | 27; 23; 35 | 51; 68; 49 | No |
| Resume resident p99, ms | 466; 372; 716 | 1,127; 3,864; 632 | Yes |
| Resume parked p50, ms | 85; 91; 114 | 166; 137; 195 | No |
| Resume parked p99, ms | 1,197; 1,483; 2,289 | 2,266; 3,750; 1,884 | Yes |
| Resume cold p50, ms | 117; 107; 113 | 123; 122; 133 | No |
| Resume cold p99, ms | 1,051; 2,491; 3,102 | 4,164; 9,625; 4,884 | No |
| Snapshot stopped p50, ms | 27; 25; 32 | 31; 33; 38 | Yes |
| Snapshot stopped p99, ms | 86; 111; 220 | 129; 127; 151 | Yes |
| Snapshot acknowledged p50, ms | 133; 126; 157 | 183; 194; 217 | No |
| Snapshot acknowledged p99, ms | 1,356; 1,680; 1,468 | 2,124; 4,185; 1,847 | No |
| Prepare a task p50, s | 8.1; 9.4; 11.5 | 9.9; 9.0; 11.5 | Yes |
| Prepare a task p99, s | 13.3; 12.5; 17.7 | 13.4; 12.5; 15.6 | Yes |
| RAM per sandbox, MiB | 13.3; 13.5; 13.3 | 12.8; 12.5; 12.6 | No; the new build is better |
| Most sandboxes live at once | 916; 916; 923 | 929; 932; 926 | No |
| The whole run, s | 312; 310; 324 | 329; 332; 336 | No |
| Grades within the default `max_lost` | Not reported by its hosts | 1,057 of 1,299; 881 of 1,182; 1,022 of 1,274 | |

## Reading
The new build is slower under this load. Its hosts also used 13%, 20% and 9% more CPU for the same rollouts, so a change in the order of the queue is unlikely to be the whole cause.

**The size of the loss is uncertain, because more CPU was stolen from every run of the new build than from any run of the old.** The builds alternated, so it is more likely that the new build provokes this than that other tenants chose its turns, but three pairs cannot prove that.
The two runs that are closest in stolen time, with 73 and 92 core-seconds, waited 9.4 and 15.9 s at p50. On the other hand, 7865d2df has itself waited 10.8, 15.2 and 34.8 s on another VM with another seed, where 71, 354 and 581 core-seconds were stolen.
Stolen time does not explain the spread of the new build's own runs: two lost nearly the same, and waited 36.0 and 14.1 s.

**The cause was not found.** There are 68 commits between the builds, and these runs do not separate admission from the others, such as the account of lost time.
The preemption's long wait for forks, and the p99 of a fork, suggest that starts queue. That is a guess, as no profile was taken. The next section tests the limit on slots by itself.

**Between 19% and 25% of the grades lost more than the default bound** of 1 s or a tenth of their time. The benchmark's calls set no bound, so they had neither the higher CPU weight nor the admission that a bounded command gets.
How many would raise `Interrupted` with those was not measured. The driver counts all of the old build's grades as within the bound, but only because its hosts do not send the figure.

## With and without the limit on slots
**The limit on slots does not appear to be the cause.** With the limit lifted, group wait at p99 and the hosts' CPU were worse in all three pairs, and one run failed.

The builds were a7e074f0, and the same commit with `SlotsPerCore` raised from 1.5 to 1e6 in `internal/host/policy/settings.go`. That line leaves the admission of starts and the meter of lost time in place.
Since c8c979a7, ecaafe9a had changed the slots again, and 894af990 had changed first writes.
The command and the seed were as above, on a fresh VM of the same size whose disk sustained 3,052 MiB/s. The build with no limit went first, and the script and the driver of a7e074f0 measured both. There were no `smoke` runs of the builds beforehand, and no run was left out.

| | No limit on slots | a7e074f0 |
|---|---|---|
| The run passed | Yes; yes; **no** | Yes; yes; yes |
| Correct rollouts | 914; 914; 914 | 914; 914; 914 |
| Wrong answers | 0; 0; 0 | 0; 0; 0 |
| `Interrupted` | 0; 0; **273** | 0; 0; 0 |
| Group wait p50, s | 26.5; 13.9; 173.6 | 9.2; 14.5; 19.6 |
| Group wait p99, s | 36.3; 24.2; 191.1 | 14.1; 20.7; 33.1 |
| Stolen CPU, core-seconds | 385; 11; 2,304 | 35; 271; 173 |
| The hosts' CPU, core-seconds | 4,033; 3,490; 6,965 | 3,391; 3,432; 3,552 |
| Correct rollouts per core-hour | 816; 943; 472 | 970; 959; 926 |
| Fork 16 until answered p99, s | 7.4; 1.6; 73.6 | 4.2; 6.5; 18.8 |
| The preemption's wait for forks under way, s | 7.6; 3.7; 0.0 | 0.0; 0.2; 15.7 |
| Pause all, s | 25.9; 21.4; 42.1 | 17.9; 17.1; 22.5 |
| Resume all, s | 10.5; 9.6; 15.1 | 8.9; 11.1; 10.1 |
| Grades within the default `max_lost` | 753 of 1,154; 880 of 1,176; 471 of 1,016 | 1,062 of 1,220; 995 of 1,180; 1,008 of 1,252 |
| The whole run, s | 338; 314; cut off at 490 | 317; 328; 336 |

The failed run was cut off after its last rollout had been graded, and it also had one retry. The four interruptions that its report quotes all say that the store did not answer.
So much CPU was stolen from it that it cannot show whether the missing limit or the VM was at fault.

The best evidence is the second run with no limit. Only 11 core-seconds were stolen from it, and it still waited 13.9 s at p50 and used 3,490 core-seconds, which is more than any run of 7865d2df above.
Stolen time varied widely and the ranges of the two builds overlap, so these runs do not prove that the limit shortens the wait. More grades were within the bound with it: 81% to 87%, against 46% to 75%.

**a7e074f0 has not been shown to meet the bar.** Its median run waited 14.5 s at p50, against 7.5 s for 7865d2df, though on different VMs. The cause is still unknown.
The report does not divide the hosts' CPU by role, so the next step is to profile a host of each build, beginning with the meter of lost time, and to time the admission of starts by itself.
