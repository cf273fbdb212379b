# Runs of the main job, before and during the speed work

Each is `scripts/performance.sh run COMMIT ceph-in-ram weight 47 SEED`, with hosts of 16 GiB and probes, on a VM of 32 cores that ran nothing else. The disk's speed was not measured.
*Stolen* is how long the VM's cores waited for the machine's.

## b26c0424, with the stubs and the meter, and no speed work
Each floor ran alone, just before its run, on the same VM. No run had a wrong answer, a failed rollout or an `Interrupted`.

| Seed | 3132667432 | 2866798921 | 1509038748 |
|---|---|---|---|
| Floor p99, s | 3.69 | 3.42 | 4.15 |
| Group wait p50; p99, s | 12.8; 23.7 | 22.0; 31.8 | 31.7; 48.6 |
| Over the floor | 6.4x | 9.3x | 11.7x |
| Pause; resume, s | 26.1; 13.5 | 24.1; 11.6 | 51.5; 14.9 |
| Rollouts a core-hour | 915 | 888 | 706 |
| Cold resume p50; p99, ms | 156; 3,676 | 140; 8,083 | 143; 5,211 |
| Fork 16 p50; p99, ms | 169; 2,516 | 151; 8,539 | 444; 23,502 |
| Stolen in the floor; in the run, s | 3; 51 | 2; 20 | 172; 2,080 |

## 2c9ba6be, in turn with 4cffd5c6
It has the pause in one pass, the quick return of pages, compressed offloads, restore plans, warm branches and group records. **Together they gained nothing that stands out from the noise.** None of them frees much RAM, which is what the host lacks.

| Seeds 3132667432, 2866798921, 1509038748 | Bar | 4cffd5c6 | 2c9ba6be |
|---|---|---|---|
| Group wait p50, s |  | 26.6, 14.0, 22.3 | 14.4, 29.3, 23.3 |
| p99, s |  | 36.4, 20.4, 28.8 | 20.7, 45.5, 39.5 |
| p99 over the floor's | 1.5 | 9.9, 6.0, 6.9 | 5.6, 13.3, 9.5 |
| Pause all, s | 20 | 23.1, 25.8, 21.7 | 27.9, 21.3, 19.4 |
| Resume all, s | 15 | 13.1, 11.4, 10.0 | 12.9, 17.4, 11.6 |
| Correct rollouts per core-hour | 1.5x the old | 874, 950, 939 | 916, 836, 902 |
| Resume resident p99, ms | 50 | 878, 610, 1094 | 422, 1951, 1099 |
| parked | 50 | 2529, 1303, 3902 | 1411, 3149, 1714 |
| cold | 50 | 8123, 3165, 6588 | 4465, 8123, 7576 |
| Fork 16 p99, ms | 100 | 6458, 6788, 6458 | 5134, 10741, 5083 |
| Snapshot stopped p99, ms | 10 | 73, 94, 428 | 166, 448, 71 |
| acknowledged p50, ms | 50 | 166, 161, 161 | 158, 169, 129 |
| RAM of an idle fork, MiB | 2 | 2.6, 2.6, 2.2 | 2.1, 2.4, 2.2 |
| Stored over live bytes | 1.3 | 1.02, 1.02, 1.02 | 1.01, 1.02, 1.02 |
| The VM's wait for its host's CPUs, s |  | 64, 26, 10 | 48, 1565, 6 |

With 30 ms added to the store (`check 30 weight 47 2812323828`, the seed of CHK-23), one run of it had 916 correct rollouts and no `Interrupted`. Its group wait was 81 s at p50 and 97 at p99, but 2,164 s were stolen.

## 82fd3f2 and a821091
`scripts/performance.sh run COMMIT ceph-in-ram weight 47 SEED`, on an otherwise idle AMD EPYC VM of 32 cores and 128 GiB with cgroup v1, and two hosts of 16 GiB. Ceph keeps three copies
on tmpfs, and shares the cores. 82fd3f2 is the code before the pager and the policy. The runs alternated, in the order of the columns. **There are two pairs and not three:** the last run was left out for lack of time.
Each had 916 correct rollouts, and no failed one, wrong answer or `Interrupted`. In one run, p99 of group wait is the worst group, and a probe has 170 samples.

| Seed | Bar | 731502846 | | 1650392817 | | 2877104563 |
|---|---|---|---|---|---|---|
| Commit | | 82fd3f2 | **a821091** | 82fd3f2 | **a821091** | 82fd3f2 |
| Group wait p50; p99, s | | 18.2; 24.1 | **5.1; 7.0** | 11.8; 16.7 | **8.3; 17.3** | 8.8; 13.3 |
| p99 over the floor's | 1.5x | 8.5x | **2.5x** | 7.0x | **7.2x** | |
| Resume all, s | 15 | 108 | **10.8** | 93 | **11.2** | 98 |
| Pause all, s | 20 | 27.9 | **23.6** | 28.0 | **22.7** | 26.7 |
| Correct rollouts per core-hour | 1.5x the old | 806 | **1,098** | 829 | **1,039** | 831 |
| Resume resident: p50; p99, ms | 50 at p99 | 19; 2,145 | 16; 50 | 18; 1,105 | 16; 172 | 19; 299 |
| parked | 50 at p99 | 67; 3,261 | 67; 208 | 68; 1,819 | 72; 623 | 75; 384 |
| cold | 50 at p99 | 129; 2,752 | 109; 515 | 117; 2,671 | 118; 1,775 | 123; 4,601 |
| Fork 16 | 100 at p99 | 109; 3,981 | 103; 515 | 91; 4,122 | 110; 1,980 | 109; 5,186 |
| Snapshot stopped | 10 at p99 | 24; 115 | 20; 81 | 24; 131 | 22; 77 | 24; 96 |
| acknowledged | 50 at p50 | 183; 581 | 88; 280 | 176; 601 | 97; 390 | 181; 480 |
| RAM of an idle fork, MiB | 2 | 1.52 | **2.21** | 1.43 | 1.79 | 1.41 |
| RAM per sandbox; stored, MiB | | 5.3; 25.7 | 12.2; 21.1 | 4.7; 26.0 | 11.9; 19.5 | 5.3; 27.4 |
| Stored over live bytes | 1.3x | 1.02 | 1.02 | 1.02 | 1.02 | 1.02 |

- **Group wait is not steady.** On the second seed the worst group waited as long as before. The host can still [collapse for some seconds](../full-host-again.md#where-the-time-goes-now)
  when its disk is slow; we did not record whether that happened here. 82fd3f2 also varies: on another VM the first seed gave it 10.5 s.
- The old code's figure leaves out about 80 s more, as it brought families back slowly and the resume does not count.
- The floors, 2.84 and 2.39 s at p99, are from other VMs of the same kind.
- RAM per sandbox now includes the memory that families share. That used to be page cache, which is left out.

The figures are in [reports/performance.jsonl](reports/performance.jsonl). [The journal](../full-host-again.md) says where the time goes.

## What the fixes since 20b9ba7 cost
**On 788ccc2, which lacks only the last small fixes, with all 47 tasks, the median group waits 4.6 s and not 3.5, and the slowest 7.7 s and not 4.8. Pausing everything takes 4% longer, resuming it no longer, and a core-hour gives 2% fewer rollouts.**
Those are medians of three runs of `scripts/performance.sh run COMMIT ceph-in-ram weight 47 518930264 --samples 0`, in the order of the columns. Each had 916 correct rollouts, and no failed one, wrong answer or `Interrupted`.

| Commit | 20b9ba7 | **788ccc2** | 20b9ba7 | **788ccc2** | 20b9ba7 | **788ccc2** |
|---|---|---|---|---|---|---|
| Group wait p50; p99, s | 10.6; 14.4 | 3.6; 4.9 | 3.3; 4.6 | 4.6; 7.7 | 3.5; 4.8 | 5.7; 9.3 |
| Pause all, s | 28.4 | 23.9 | 23.1 | 23.5 | 23.0 | 32.5 |
| Resume all, s | 17.0 | 11.0 | 11.4 | 11.0 | 10.7 | 13.0 |
| Correct rollouts per core-hour | 950 | 1,146 | 1,203 | 1,136 | 1,164 | 990 |
| The VM's wait for its host's CPUs, s | 1,056 | 3 | 1 | 2 | 4 | 6 |

The first run was disturbed by other tenants. The other two of 20b9ba7 beat every run of 788ccc2 in group wait, pause and rollouts, so there is a cost. Its size is rough, as the runs of 788ccc2 differ widely.

Up to 8c4e5a2, with 16 tasks, pausing everything takes 19% longer, resuming it 12% longer, and a core-hour gives 4% fewer rollouts. Those are medians of three runs, and in all three figures
every run of 8c4e5a2 is worse than every run of 20b9ba7. Group wait did not change beyond the noise. The [changelog](../../CHANGELOG.md) lists the calls that are now denied or refused, and what changed in the formats.

The command was `scripts/performance.sh run COMMIT ceph-in-ram weight 16 731502846 --samples 0`, on a VM of 32 cores whose host had other tenants, in the order of the columns. No run failed or is left out.
Each had 316 correct rollouts and about 4,900 checked answers, and no failed rollout, wrong answer or `Interrupted`.

| Commit | 20b9ba7 | **8c4e5a2** | 20b9ba7 | **8c4e5a2** | 20b9ba7 | **8c4e5a2** |
|---|---|---|---|---|---|---|
| Group wait p50; p99, s | 3.0; 4.0 | 3.2; 3.9 | 3.2; 4.2 | 3.0; 4.2 | 3.0; 4.2 | 3.1; 4.2 |
| Pause all, s | 5.9 | 6.7 | 5.5 | 6.6 | 5.6 | 8.0 |
| Resume all, s | 3.8 | 4.1 | 3.8 | 4.3 | 3.8 | 4.4 |
| Correct rollouts per core-hour | 1,220 | 1,168 | 1,215 | 1,199 | 1,229 | 1,128 |
| The VM's wait for its host's CPUs, s | 72 | 38 | 15 | 18 | 65 | 115 |

- The sizes are rough. The worst run of 8c4e5a2 is also the one whose VM waited most. In the quietest pair, the second, the pause and the resume cost the same 19% and 12%, but rollouts per core-hour fell by only 1%.
- This is a third of the full profile's 47 tasks, without probes. Which of the fixes the time goes to is not measured.

With all 47 tasks (seed 640218377), up to fbcf47b, the medians are 6% longer for the pause, the same for the resume, and the same for rollouts per core-hour. The runs differ by more than that, so a cost of a tenth cannot be ruled out.
Each had 916 correct rollouts, and no failed one, wrong answer or `Interrupted`.

| Commit | 20b9ba7 | **fbcf47b** | 20b9ba7 | **fbcf47b** | 20b9ba7 | **fbcf47b** |
|---|---|---|---|---|---|---|
| Group wait p50; p99, s | 11.2; 18.6 | 11.2; 19.9 | 4.2; 6.8 | 3.9; 5.2 | 28.2; 38.6 | 4.1; 5.8 |
| Pause all, s | 23.3 | 26.3 | 23.0 | 24.8 | 24.5 | 24.4 |
| Resume all, s | 12.1 | 14.6 | 11.7 | 11.7 | 14.9 | 12.1 |
| Correct rollouts per core-hour | 1,099 | 1,003 | 1,161 | 1,100 | 947 | 1,109 |
| The VM's wait for its host's CPUs, s | 173 | 276 | 58 | 33 | 93 | 36 |

The first fixes, up to c901497, were measured with all 47 tasks, and otherwise in the same way. Nothing stood out from the noise; a few percent cannot be ruled out.
**c901497 has two runs and not three,** for lack of time. Each run had 916 correct rollouts, and no failed one, wrong answer or `Interrupted`.

| Commit | 20b9ba7 | **c901497** | 20b9ba7 | **c901497** | 20b9ba7 |
|---|---|---|---|---|---|
| Group wait p50; p99, s | 5.1; 9.9 | 4.3; 5.8 | 30.7; 39.8 | 27.0; 40.7 | 17.9; 26.2 |
| Pause all, s | 23.4 | 24.7 | 19.3 | 22.1 | 31.6 |
| Resume all, s | 11.8 | 11.3 | 12.6 | 13.8 | 12.9 |
| Correct rollouts per core-hour | 1,171 | 1,129 | 968 | 963 | 1,063 |
| The VM's wait for its host's CPUs, s | 17 | 31 | 99 | 147 | 28 |

## 7cb4d36f in turn with 4cffd5c6
`scripts/performance.sh run NAME ceph-in-ram weight 47 SEED` on 32 idle cores, alternately, each commit with its own driver and without `--hurry`. No run had a failed, wrong or interrupted rollout.
The seeds are 3132667432, 2866798921 and 1509038748. Their floors (3.69, 3.42 and 4.15 s) were not measured again.

| | 4cffd5c6 | 7cb4d36f |
|---|---|---|
| Group wait p50, s | 13.8, 16.3, 9.0 | 9.0, 18.1, 18.7 |
| Group wait p99, s | 25.0, 29.8, 16.8 | 13.6, 27.6, 27.0 |
| That over the floor | 6.8, 8.7, 4.0 | 3.7, 8.1, 6.5 |
| Pause all, s | 23.7, 27.2, 25.0 | 16.8, 18.1, 17.0 |
| Resume all, s | 10.8, 12.3, 11.0 | 8.6, 11.5, 12.0 |
| Rollouts a core-hour | 978, 921, 994 | 987, 941, 898 |
| Resident resume p99, ms | 260, 975, 263 | 520, 1,277, 1,173 |
| Cold resume p50, ms | 115, 140, 115 | 108, 107, 111 |
| Stolen CPU, s | 247, 60, 6 | 15, 23, 70 |

The pause is a third shorter. The group wait is no better, and **a resident resume's p99 is worse on every seed.** We do not know why.

## 0fe06602 in turn with 4cffd5c6
The same command, seeds and floors: floors for new seeds did not fit in the time. Linux 6.18. Just before, 4 GiB of direct I/O was written at 709 MB/s and read at 2.2 GB/s.
Each commit had 2,746 correct rollouts, and no failed, wrong or interrupted one. 4cffd5c6's second run made 3,571 retries, the first because its gateway could not reach etcd.

| | Bar | 4cffd5c6 | 0fe06602 | |
|---|---|---|---|---|
| Group wait p50, s | | 15.2, 35.2, 26.8 | 8.7, 22.0, 12.4 | |
| p99, s | | 22.9, 43.9, 37.1 | 12.1, 27.6, 18.0 | |
| p99 over the floor's | 1.5 | 6.2, 12.8, 8.9 | 3.3, 8.1, 4.3 | missed |
| Pause all, s | 10 | 25.0, 20.9, 23.3 | 18.5, 19.0, 16.1 | missed |
| Resume all, s | 6 | 11.4, 11.1, 13.4 | 9.0, 8.9, 9.0 | missed |
| Correct rollouts per core-hour | 1.5x the old | 920, 855, 869 | 973, 923, 981 | missed |
| Resume resident p99, ms | 50 | 251, 2124, 3102 | 188, 1483, 510 | missed |
| parked | 50 | 1739, 3041, 2937 | 1309, 1369, 1614 | missed |
| cold | 50 | 6754, 8711, 8003 | 3479, 6299, 2725 | missed |
| Fork 16 p99, ms | 100 | 5451, 23976, 8287 | 3277, 17337, 2908 | missed |
| Snapshot stopped p99, ms | 10 | 119, 98, 136 | 91, 90, 190 | missed |
| acknowledged p50, ms | 50 | 172, 169, 178 | 137, 156, 126 | missed |
| RAM of an idle fork, MiB | 2; 1.5 | 1.88, 2.09, 2.19 | 1.96, 1.87, 1.86 | **met**; missed |
| Stored over live bytes | 1.3 | 1.01, 1.02, 1.01 | 1.01, 1.02, 1.01 | **met** |
| The VM's wait for its host's CPUs, s | | 109, 76, 85 | 33, 21, 9 | |
| Disk read in the whole run, MiB for each rollout | | 97, 97, 96 | 90, 84, 90 | |
| written | | 80, 78, 73 | 72, 75, 68 | |

| Pooled: p50; p99 | 4cffd5c6 | 0fe06602 |
|---|---|---|
| Group wait, s | 26.4; 43.5 | 12.4; 27.4 |
| Resume resident, ms | 35; 1,875 | 28; 995 |
| parked | 95; 2,937 | 95; 1,369 |
| cold | 137; 6,754 | 110; 3,787 |
| Fork 16 | 151; 22,696 | 126; 14,061 |
| Snapshot stopped | 25; 98 | 26; 94 |
| acknowledged | 173; 1,543 | 142; 1,067 |

The group wait and every resume's p99 are better on each seed, so the resident resume's loss did not repeat. **That does not show a gain in group wait.**
0fe06602's waits are much like 7cb4d36f's on two seeds, while 4cffd5c6 did worse than last time on two, and had more CPU stolen in every pair. The shorter pause holds in both comparisons.
The disk's bytes include preparation and probes. [The other gates](every-gate.md) ran just before.
