# The fixes since afa1f0ce, under the main job

`MEMORY=8GiB LIMIT=420 scripts/performance.sh run COMMIT ceph-in-ram weight 20 SEED --hurry`, with the seeds 70101 to 70103, on an otherwise idle AMD EPYC VM of 32 cores. The builds took turns, the old one first, each with its own driver.
That is 20 of the profile's 47 tasks, on half its memory, and `--hurry` shortens the last rollouts' thinking. So these figures do not compare with those of a full host.

**All six runs ended whole, each with 386 correct rollouts, and no wrong answer, failed rollout or `Interrupted`.** Semicolons separate runs, and a pair is p50 and p99.

| | afa1f0ce | 23483869 |
|---|---|---|
| Group wait, s | 3.2, 4.4; 3.5, 5.3; 3.8, 5.2 | 3.3, 4.3; 3.5, 5.2; 3.7, 4.6 |
| Pause all, s | 5.4; 6.3; 6.5 | 5.4; 6.2; 6.1 |
| Resume all, s | 3.5; 4.3; 4.0 | 3.6; 3.5; 3.6 |
| Correct rollouts per core-hour | 944; 912; 884 | 957; 902; 898 |
| Prepare a task, s | 11.8, 16.1; 11.8, 16.7; 15.8, 19.9 | 11.3, 15.7; 13.4, 19.1; 15.5, 20.7 |
| Fork 16 until answered, ms | 81, 184; 86, 321; 105, 371 | 83, 293; 86, 246; 99, 308 |
| Resume resident, ms | 18, 53; 21, 61; 21, 64 | 20, 89; 20, 54; 22, 67 |
| Resume parked, ms | 53, 174; 55, 285; 65, 285 | 53, 182; 58, 180; 62, 403 |
| Resume cold, ms | 100, 169; 105, 216; 108, 437 | 101, 232; 106, 202; 109, 332 |
| Snapshot stopped, ms | 21.8, 142; 22.1, 76; 22.4, 48 | 22.5, 59; 23.3, 54; 23.3, 65 |
| Snapshot acknowledged, ms | 103, 539; 103, 691; 113, 210 | 102, 235; 103, 664; 106, 623 |
| RAM of an idle fork, MiB | 2.01; 2.04; 1.84 | 2.33; 1.73; 1.97 |
| The whole run, s | 203; 219; 219 | 203; 220; 219 |
| The VM's wait for its host's CPUs, s | 11; 33; 72 | 5; 9; 24 |

No cost shows in group wait, the pause, the resume or rollouts per core-hour: each median lies inside the old build's range. The old build waited longer for its host in each pair, so they show no gain either, and a small cost could be hidden.

**Worse, with a median outside the old build's range:** a snapshot's stop at p50 (23.3 ms against 22.1, and worse in all three pairs), and a resident resume at p99 (67 ms against 61, and worse in two). A cold resume was 1 ms slower at p50 in all three pairs, and a parked one was slower at p99 in two, once with 403 ms against 285.

**Of the three that were worse for ee07c278, an earlier candidate, only preparing a task is worse again in the median:** 13.4 s against 11.8 at p50, and 19.1 against 16.7 at p99. This time both lie inside the old build's range, and it was worse in one pair at p50 and in two at p99. For ee07c278, beside its own runs of the old build, they were 14.1 against 12.7, and 22.1 against 18.7.
A snapshot's stop at p99 was worse in one pair, but not in the median (59 ms against 76; then 115 against 69). An idle fork's RAM was again worse in two pairs, but not in the median (1.97 MiB against 2.01; then 2.23 against 2.08).

Three runs cannot say whether any of that is noise, and we did not look for a cause. A destroy by label was not timed.

An earlier try for ee07c278, with `LIMIT=200` and no `--hurry`, had all six runs cut off, and gave no verdict.
