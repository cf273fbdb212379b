# What the fixes since 0.3.0 cost the main job

The fixes up to 5d4a079e changed the host's queues, the pool for uploads, trial restores, graders' reservations and the compaction of scratch. We expected some of those to cost time. **None that these runs can show did.**

Each build ran `scripts/performance.sh run COMMIT ceph-in-ram weight 47 SEED --hurry` three times, in turn, on one otherwise idle virtual machine of 32 AMD EPYC cores. The seeds were new: 2210457731, 918273645 and 3344556677.
Each build was measured by its own driver. No answer was wrong, no rollout failed, and no command was `Interrupted`. No floor was run.

| | 8c5bf625 | 5d4a079e |
|---|---|---|
| Group wait p50, s | 5.1, 5.0, 5.5 | 4.6, 4.6, 4.4 |
| Group wait p99, s | 7.0, 6.8, 6.9 | 7.0, 6.4, 5.9 |
| Pause all, s | 13.9, 13.1, 14.4 | 13.8, 12.3, 14.8 |
| Resume all, s | 9.7, 10.1, 9.5 | 9.7, 9.4, 10.4 |
| Fork 16 p99, ms | 1,309, 760, 791 | 753, 539, 613 |
| Resident resume p99, ms | 195, 145, 182 | 223, 119, 172 |
| Parked resume p99, ms | 937, 730, 623 | 671, 407, 720 |
| Cold resume p99, ms | 827, 523, 1,078 | 896, 322, 566 |
| Correct rollouts a core-hour | 1,007, 1,015, 1,028 | 1,053, 1,056, 1,029 |
| Grades within `max_lost`, % | 95, 94, 92 | 95, 96, 97 |
| Stolen core-seconds | 46, 31, 9 | 11, 7, 6 |

More time was stolen from the older build, so we claim no gain. The fixes after 5d4a079e have not been timed at this size.
