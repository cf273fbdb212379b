# One host's figures for the release after 0.2.0

**The question.** Where does a full host stand against 0.2.0 (7865d2df) on fresh seeds, without `--hurry`, and beside each seed's own floor?

**The method.** Each run was `scripts/performance.sh run COMMIT ceph-in-ram weight 47 SEED`, with probes and two hosts of 16 GiB, and the newer build's driver measured both builds.
The machines were AMD EPYC VMs of 32 cores and 128 GiB that ran nothing else, though other tenants shared their hardware. Busy cores were read from `/proc/stat` each second until the pause. No run is left out.

## Every run of `weight`
The seeds were 1203190878 (a), 3387093064 (b) and 2148545210 (c). Each run had 916 correct rollouts, and no wrong answer, failed rollout or `Interrupted`.
Runs on one VM are in order. The disk of VM F sustained 3,064 MiB/s, that of G 2,458, and that of H 2,969.
e158e142 and e6dcf951 are 2b7b2049 with later bug fixes. A run that loses over 100 core-seconds may be repeated once, and the runs on H repeat the first two on G. None on F was repeated.

| VM | Commit | Seed | Stolen core-seconds (until the pause) | Group wait: p50; p99, s | p99 over the floor's | Pause; resume, s | Rollouts a core-hour | Fork 16 p99, ms | Resume p99, ms: resident; parked; cold | Cores in the busiest 5 s | Grades within `max_lost` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| F | 7865d2df | a | 14 (5) | 9.0; 13.7 | 3.92 | 17.3; 9.3 | 995 | 2,951 | 353; 795; 2,937 | 27.9 | |
| F | 2b7b2049 | a | 2 (0) | 3.7; 5.1 | 1.46 | 12.5; 9.2 | 1,116 | 592 | 190; 507; 536 | 30.2 | 1,255 of 1,263 |
| F | 7865d2df | b | 149 (1) | 12.6; 20.9 | 6.12 | 19.4; 10.1 | 924 | 2,358 | 414; 1,138; 3,411 | 28.4 | |
| F | 2b7b2049 | b | 107 (1) | 5.1; 6.4 | 1.87 | 15.6; 10.0 | 1,010 | 795 | 126; 681; 476 | 30.2 | 1,092 of 1,225 |
| F | 7865d2df | c | 348 (267) | 30.3; 42.4 | 12.07 | 19.2; 9.5 | 893 | 19,252 | 4,812; 4,670; 8,798 | 29.5 | |
| F | 2b7b2049 | c | 2 (0) | 3.2; 4.3 | 1.21 | 13.0; 9.2 | 1,132 | 382 | 77; 290; 347 | 28.9 | 1,251 of 1,261 |
| G | e158e142 | a | 1,255 (295) | 27.4; 32.5 | 9.32 | 14.5; 20.6 | 883 | 8,754 | 513; 2,711; 2,632 | 30.3 | 738 of 1,175 |
| G | e158e142 | b | 109 (49) | 11.0; 14.6 | 4.26 | 16.6; 12.2 | 949 | 2,479 | 1,191; 1,638; 1,277 | 30.5 | 881 of 1,182 |
| G | e158e142 | c | 27 (2) | 3.7; 5.1 | 1.46 | 13.7; 9.9 | 1,069 | 539 | 95; 371; 369 | 30.4 | 1,239 of 1,257 |
| H | e6dcf951 | a | 35 (2) | 4.5; 5.6 | 1.60 | 14.4; 10.4 | 1,053 | 823 | 127; 654; 533 | 30.6 | 1,209 of 1,259 |
| H | e6dcf951 | b | 4 (1) | 5.0; 7.2 | 2.09 | 14.5; 9.6 | 1,032 | 1,356 | 175; 803; 664 | 31.4 | 1,102 of 1,220 |

Each seed's floor was measured on G, just before its run there. The floors' p50 and p99 were 2.10 and 3.49 s (a), 2.06 and 3.42 s (b), and 2.24 and 3.51 s (c), with 35, 1 and 13 core-seconds stolen.
The ratios of F and H therefore divide by another VM's floor. The runs on G and H were not in turn with any other build.

## What they say
- **On a calm machine the host takes 1.2 to 2.1 times the floor, and far more when cores are stolen.** So the bar of 1.5 on every run is missed. It uses 29 to 31 of 32 cores at its peak, where the aim is 22, and has nothing to absorb a loss with.
- **The later fixes may have cost something.** On each seed their calm run waited 10 to 21% longer than 2b7b2049's. They ran on other VMs, so we cannot tell a regression from the machines' differences. Three alternating pairs would.
- **The first pair is the cleanest comparison.** Group wait fell from 13.7 to 5.1 s, and rollouts per core-hour rose 1.12 times. The third pair's gains are too large, because only the older build lost cores.
- **Stolen time may not be the whole disturbance.** On G, 49 core-seconds stolen before the pause went with a wait of 14.6 s. Neighbours may also slow the cores that they do not steal, which we did not measure.
- The resume of everything is no shorter than 0.2.0's.

## Real projects
Each run was `forkyard bench real --seed SEED` with the driver of ddd7fb94, on a new cluster of one host of 64 GiB with a directory as the store, on another VM of the same kind. All 1,152 answers of each run were right.
A cell has the ratio to the container, and in brackets that of the calls alone. The runs are in order.

| Commit | Seed | Stolen core-seconds | `django` | `zod` | `ripgrep` | `database` | `browser` | The browser's snapshot; resume, ms |
|---|---|---|---|---|---|---|---|---|
| 7865d2df | 1327195754 | 6 | 1.78 (1.67) | 1.14 (1.12) | 1.69 (1.60) | 2.69 (1.90) | 4.15 (2.52) | 1,316; 1,033 |
| ddd7fb94 | 1327195754 | 61 | 1.72 (1.60) | 1.20 (1.19) | 1.54 (1.45) | 2.11 (1.54) | 3.50 (1.85) | 1,749; 752 |
| 7865d2df | 2364902504 | 13 | 1.99 (1.87) | 1.11 (1.10) | 1.75 (1.64) | 2.73 (1.96) | 4.02 (2.44) | 1,309; 985 |
| ddd7fb94 | 2364902504 | 1 | 1.61 (1.51) | 1.10 (1.08) | 1.81 (1.70) | 2.26 (1.68) | 3.59 (1.89) | 1,811; 752 |
| 7865d2df | 2086556682 | 1 | 1.72 (1.62) | 1.15 (1.13) | 1.74 (1.63) | 2.63 (1.83) | 4.25 (2.58) | 1,358; 1,071 |
| ddd7fb94 | 2086556682 | 1 | 1.63 (1.53) | 1.13 (1.11) | 1.70 (1.60) | 2.21 (1.62) | 3.69 (1.97) | 1,767; 742 |

The database and the browser gained more than the runs vary, and `django` gained a little. `zod` and `ripgrep` did not change. The bars of 1.2 for `django` and `ripgrep`, 1.6 for the database and 2.2 for the browser are all missed.
**The browser's snapshot takes a third longer than in 0.2.0.** We have not looked for the cause.

## Not measured
Time ran out before hosts of 40 GiB, the rig with half its disk's speed, the rig for bystanders, and real projects on an overfull host.
