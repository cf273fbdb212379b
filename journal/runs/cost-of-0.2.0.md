# The fixes since afa1f0ce, under the main job

`MEMORY=8GiB LIMIT=420 scripts/performance.sh run COMMIT ceph-in-ram weight 20 SEED --hurry`, with the seeds 70101 to 70103, on an otherwise idle AMD EPYC VM of 32 cores. The builds took turns, the old one first, each with its own driver.
That is 20 of the profile's 47 tasks, on half its memory, and `--hurry` shortens the last rollouts' thinking. So these figures do not compare with those of a full host.

**All six runs ended whole, each with 386 correct rollouts, and no wrong answer, failed rollout or `Interrupted`.** Semicolons separate runs, and a pair is p50 and p99.

| | afa1f0ce | ee07c278 |
|---|---|---|
| Group wait, s | 3.3, 4.1; 3.4, 5.5; 3.9, 5.0 | 3.2, 4.7; 3.4, 4.9; 3.5, 4.5 |
| Pause all, s | 5.8; 6.7; 6.6 | 6.2; 6.0; 6.1 |
| Resume all, s | 3.6; 3.8; 4.2 | 3.6; 3.5; 3.6 |
| Correct rollouts per core-hour | 918; 889; 857 | 913; 918; 888 |
| Prepare a task, s | 12.7, 17.7; 13.0, 19.0; 12.2, 18.7 | 12.4, 17.2; 16.9, 22.6; 14.1, 22.1 |
| Fork 16 until answered, ms | 100, 287; 92, 282; 111, 313 | 95, 171; 85, 254; 99, 235 |
| Resume resident, ms | 22, 89; 21, 72; 24, 74 | 22, 67; 21, 61; 22, 83 |
| Resume parked, ms | 61, 216; 58, 302; 67, 290 | 59, 175; 54, 182; 62, 210 |
| Resume cold, ms | 105, 246; 109, 213; 114, 349 | 111, 177; 100, 197; 108, 203 |
| Snapshot stopped, ms | 24, 52; 24, 69; 25, 71 | 25, 163; 22, 46; 23, 115 |
| Snapshot acknowledged, ms | 107, 569; 107, 749; 120, 635 | 110, 378; 101, 505; 109, 645 |
| RAM of an idle fork, MiB | 2.49; 2.04; 2.08 | 1.91; 2.23; 2.31 |
| The whole run, s | 209; 220; 219 | 207; 223; 218 |
| The VM's wait for its host's CPUs, s | 53; 16; 34 | 14; 7; 9 |

No cost shows in group wait, the pause, the resume or rollouts per core-hour. The old build waited longer for its host in each pair, so they show no gain either.

**Worse, in two pairs of three:** preparing a task (in the median, 14.1 s against 12.7 at p50, and 22.1 against 18.7 at p99), a snapshot's stop at p99 (115 ms against 69), and an idle fork's RAM (2.23 MiB against 2.08).
The first two lie outside the old build's range. Three runs cannot say whether that is noise, and we did not look for a cause. A destroy by label was not timed.

An earlier try, with `LIMIT=200` and no `--hurry`, had all six runs cut off, and gave no verdict.
