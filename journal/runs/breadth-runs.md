# The runs of `breadth`, on 8 to 400 hosts

`breadth` has run at its full size: **400 hosts on 100 machines, 331,940 live sandboxes**, from the first task through the storm,
the preemption, the cold resume and grading to collection. All 3,467,085 answers were right, no rollout failed, and `fsck` (the quick
kind, which reads every node but not the data) was clean. **It met the gates on bytes and missed those on time.** That run has not been repeated.
[Later code, at 40 hosts](#later-code-at-40-hosts), has half the group wait that it had there, and meets the gates on the pause and on a cut, and sometimes on resuming everything.

## The runs
Each is a single run on AMD EPYC virtual machines with Linux 6.18 or 7.3, Ceph with three copies, and three etcd members. Four hosts share
each machine of 4 cores and 16 GiB, so a host may borrow its neighbours' cores. The machines' network is a tunnel that uses their own CPU,
and some machines were markedly slower than others. The raw reports are in [reports/](reports); `forkyard bench merge FILE` prints one.
The command is `forkyard bench breadth --seed N`, with `--shard` for several drivers; each report has its seed, its drivers and its tasks.

| | Gate | 8 hosts, the baseline | 40, first | 40 | 400, first |
|---|---|---|---|---|---|
| Commit | | 87116c2 | d19e040 and 30fe22d's change | 301f3e1 | 6a211ed and 78577ff's change |
| Live sandboxes, at the peak |  | 6,669 | 33,216 | 33,220 | 331,940 |
| Rollouts; failed; wrong answers |  | 8,938; 0; 0 | 44,634; 0; 0 | 44,634; 0; 0 | 446,178; 0; 0 |
| Group wait p99; p50 |  | 1.94 s; 0.69 s | 2.30 s; 0.59 s | 2.11 s; 0.64 s | 3.94 s; 0.86 s |
| Correct rollouts per core-hour |  | 11,879 | 13,189 | 16,471 | 12,232 |
| RAM; stored, per sandbox, MiB |  | 2.07; 0.54 | 2.14; 0.53 | 2.41; 0.53 | 2.62; 0.54 |
| Resume p99, resident | 50 ms | 104 ms | 77 ms | 61 ms | 193 ms |
| Resume p99, parked | 50 ms | 147 ms | 102 ms | 138 ms | 221 ms |
| Resume p99, cold | 50 ms | 564 ms | 727 ms | 598 ms | 783 ms* |
| Storm | 3 s | 4.2 s | 4.6 s | 5.0 s | 8.2 s |
| Storm's reads over need | 1.5x | - | - | 1.08x | 1.11x |
| Pause everything | 60 s | 44 s | 42 s | 75 s | 264 s |
| Resume everything | 60 s | 152 s | 148 s | 81 s | 130 s |
| Stored over live | 1.3x | 1.02x | 1.05x | 1.05x | 1.11x |

\* Under the 500 samples that the gate needs. The baseline's report says "a store of one copy"; it ran on Ceph, but could not yet tell.
The runs at 400 hosts used `--patience 8m`.

**A second run at 400 hosts (2dd4c83) is not a whole one**, and is left out of the table and the plots. It had three more fixes, and one slow disk
had been taken out of Ceph. Its resume stuck at 97%, when the driver sent some hosts more than they could hold, and was finished by hand. We stopped it
after grading, for want of machine time, and have five drivers' reports of six: 371,782 rollouts, none wrong or failed.

| | First | Second |
|---|---|---|
| Prepare a task, p99 | 48 s | 30 s |
| Group wait p99; p50 | 3.94 s; 0.86 s | **7.31 s**; 0.79 s |
| Storm | 8.2 s | 9.2 s |
| Pause everything | 264 s | 101 s, by the log |
| Resume until answered, p50 | 62 s | 34 s |

The tail of the group wait got worse. Three machines of the 100 had 31 of the 55 slowest groups; without them the p99 is 5.35 s. Placement did not
then know a slow machine from a quick one. It does now, and a resume that its host refuses can go elsewhere.

![Latency, throughput, and the load on etcd and the store, against the number of hosts](scale.svg)

| The first run at 400 hosts | Machines | CPU in the hold: mean (busiest) | in the pause | in the resume | Most memory |
|---|---|---|---|---|---|
| Hosts | 100 of 4 cores, 16 GiB | 55% (82) | 26% (39) | 62% (85) | 11.8 GiB |
| Ceph | 48 of 3 cores, 12 GiB | 13% (66) | 29% (77) | 63% (80) | 3.5 GiB |
| etcd | 3 of 8 cores, 32 GiB | 35% (41) | 19% (23) | 19% (27) | 1.5 GiB |
| Gateways, with the drivers | 6 of 8 cores, 32 GiB | 48% (54) | 2% (3) | 22% (28) | 6.6 GiB |
| Janitors | 4 of 8 cores, 32 GiB | 9% (16) | 1% (3) | 9% (24) | 5.4 GiB |

## Later code, at 40 hosts
It predates the S2 codec, gathered chunks and the pacing of the disk, which have not been run at scale.

Two clusters, with mutual TLS, each of ten machines for hosts and four for Ceph. Each ran the older code first, and then 74d62f3. These runs are not in the plots.

| | Gate | Before: 00bf103; f709e0f | 74d62f3: a; b | |
|---|---|---|---|---|
| Rollouts, each; failed; wrong answers | | 44,634; 0; 0 | 44,634; 0; 0 | |
| **Group wait p99** | | 2.63; 1.86 s | **1.04; 0.92 s** | |
| Group wait p50 | | 0.71; 0.58 s | 0.50; 0.48 s | |
| Correct rollouts per core-hour | | 13,978; 15,257 | 15,215; 15,670 | |
| RAM per sandbox, MiB | | 2.51; 2.51 | 2.60; 2.63 | |
| Prepare a task, p99 | | 20; 27 s | 27; 27 s | |
| Resume p99, resident | 50 ms | 267; 103 ms | 68; 53 ms | missed |
| Resume p99, parked | 50 ms | 301; 147 ms | 117; 93 ms | missed |
| Resume p99, cold | 50 ms | 396; 384 ms | 254; 268 ms | missed |
| Storm | 3 s | 4.4; 4.6 s | 3.6; 3.2 s | missed |
| Storm's reads over need | 1.5x | | 1.21x; 1.10x | met |
| Pause everything | 60 s | 50; 45 s | 44; 35 s | met |
| Resume everything | 60 s | 87; 86 s | 67; 54 s | **met on one of two** |
| Stored over live | 1.3x | | 1.07x; 1.07x | met |

Hosts were 45% busy in the hold, and 71 to 82% in the pause and the resume; no machine used over 11.4 GiB. The reports are `breadth-40-latest-*.json`.

## Why the gates on time are missed
- **Resumes.** The median resident or parked resume is under the bar (14 to 31 ms); the tail is not. Each arriving group keeps its machine's four cores busy
  for a while, and hosts do not put a resume ahead of that: we did not try, as it would be at the group's expense. A cold resume misses at the median too
  (81 ms): see [cold-start.md](../cold-start.md).
- **The storm.** A cold fork and its answer cost 21 to 42 ms of CPU, by the machine, and each core has eighty to do. No one step is over a tenth of that.
- **Resuming everything** costs 27 to 71 ms for each sandbox, and each core has 830. It waits for the store at first, and for the slowest machine at the end, since the
  benchmark names each sandbox's host.
- **The pause** at 400 hosts went at the pace of the slowest disk. A late save is now written again elsewhere, which has not been tried at that size.

[journal/preemption.md](../preemption.md), [scale-kernel.md](../scale-kernel.md) and [placement.md](../placement.md) say what was tried.
Not done: forks of one snapshot read through peers only when one call spans eight hosts or more, which `breadth` never does.

## A host and a storage machine cut off
At 40 hosts we cut off one machine of ten (four hosts) and one storage machine, about 40 s into the hold, and left them so. The gate allows
the p99 of groups elsewhere to be 2x that of a calm run.

| | Storage machines | Calm | Cut | |
|---|---|---|---|---|
| Frozen, before placement by speed (`breadth-40-cut.json`; its commit was not recorded) | 4 | | 2.71x | missed |
| Partitioned, 74d62f3 | 12, of half the size | 0.97 s | 1.36 s: **1.40x** | met, once and narrowly |

**Losing a twelfth of the store is an easier test than losing a quarter**, and we did not repeat the first. The second's calm run was on the same machines, with another seed and at an earlier commit that
already placed by speed. Six of its 649 groups, all due within seconds of the cut, took 2.0 to 5.7 s; a seventh would have missed the gate. Ceph takes 6 to 9 s to give up on a silent machine, and a
read of a pack that it leads has nowhere else to go until then. No answer was wrong in either run. The sandboxes on the machine that was cut off are reported lost, and
their rollouts (3,248 and 3,224) count as failed, which makes those runs' pause and resume infinite. Neither was repeated at 400 hosts.

## 1,000 hosts and 1,000,000 records: SIMULATED
This was before siblings shared a record. These hosts run no sandboxes. Only etcd, the ledger and the janitor are real, and all shared one overloaded machine of 32 cores. Three runs of `BenchmarkSimulatedFleet`,
at d6eeb89, 9327968 and 1448434, from [journal/commit-protocol.md](../commit-protocol.md):

| | |
|---|---|
| 2,000 forks of 16 recorded | 0.8 to 1.8 s |
| Pause 300,000 by label; resume them | 34 to 54 s; 31 to 48 s |
| The slowest renewal meanwhile | 8.6 to 16.5 s, which is longer than a term |
| Read every root | 23 to 56 s |
| etcd's file; a member's memory | 1.3 GB; up to 2.7 GB |

Hosts have since been paced. In two runs on an idle machine of 4 cores, all 1,000,000 were paused in 177 to 190 s and resumed in 249 to 263 s, and **no host's term ran out**.
The slowest renewal took 5.0 s, and 99% took under 2.5. The journal has the other runs.
