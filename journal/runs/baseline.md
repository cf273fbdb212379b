# The baseline

**87116c2** is the baseline: the main job from start to finish, before any work on its speed. It passes `smoke`, and `weight` with
12 of its 47 tasks. With all 47 it gives no wrong answer, but stops making progress. (`smoke` and `weight --tasks 4` first passed
about ten minutes earlier, at 769f27c, but that could not restore a snapshot that caught an accepted TCP connection.)

These are single runs on one 32-core VM that **was shared** with builds and other tests, at load averages of 100 to 300, with
a directory as the store. So they show what works, more than how fast. It has not been run on a quiet machine: the one that we had runs Linux 6.18, on which this commit cannot start a sandbox.

| | `weight --tasks 12`, seed 1670984133 |
|---|---|
| Rollouts; answers checked; wrong | 246; 4,667; 0 |
| Group wait p99; p50 (14 groups) | 44.9 s; 32.5 s |
| Correct rollouts per core-hour | 670 |
| RAM per sandbox; stored per paused sandbox | 31.2 MiB; 24.3 MiB |
| Resume until answered, p50 and worst of 30: resident | 11.6, 133 ms |
| parked | 34.5, 104 ms |
| cold | 85.1, 241 ms |
| Fork 16 until answered, p50 and worst of 44 | 95.9, 431 ms |
| Snapshot of 256 pages: stopped, worst of 30; acknowledged p50 | 61.8 ms; 92.2 ms |
| RAM of an idle fork | 1.09 MiB |
| Pause 228; resume them until answered | 11.0 s; 2.0 s |

## All 47 tasks
854 sandboxes paused in 85 s. After the resume the second host fell to between 3 and 10 answers a second, where about 180 are asked for, and the
run was ended by hand. Its 16 GiB held 9.6 GB of the daemon's and lazyfs's page cache, and 1.8 GB of the sandboxes'. 523 Python processes
were runnable at once, and a quarter of the machine's CPU went to reclaim. See [full-host.md](../full-host.md).

## The other profiles, at commits minutes older
- `chain` (769f27c): cold resumes at depths 200 and 1,000 took 1.01x and 1.12x those at depth 1. Writing 4 KiB into 1 GiB fetched
  693 MiB and stored 0.02 MiB. The last garbage collection, of 1,000 chained snapshots, did not end in its 60 s.
- `breadth --tasks 14` on two hosts, from two drivers (965ab6c): 864 rollouts, none wrong. Group wait p99 1.75 s, p50 279 ms.
