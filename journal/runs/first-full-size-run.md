# The pager and the policy at full size: slower

*The causes were found later: [full-host-again.md](../full-host-again.md) and [pager-cost.md](../pager-cost.md).*

## What was run
`scripts/performance.sh run COMMIT ceph-in-ram weight 47 SEED`, with probes, on an otherwise idle VM of 32 AMD cores. The two commits ran in turn, in the order of the
rows, under one driver (843ffb4's). Every run had 916 correct rollouts, no failed one and no wrong answer. Only the first seed has a floor: 1.90 s at p50 and 2.84 at p99.

| Seed | | Group wait p50; p99, s | Pause; resume all, s | Rollouts per core-hour | `Interrupted` | The preemption was late by, s |
|---|---|---|---|---|---|---|
| 731502846 | 82fd3f2 | 7.6; 10.5 | 27; 107 | 855 | | 0 |
| | 843ffb4 | 20.8; **28.8** | 30; 21 | 886 | 0 | 0 |
| 2094417753 | 82fd3f2 | 9.4; 14.0 | 25; 92 | 854 | | 1.6 |
| | 843ffb4 | 34.4; **46.9** | 32; 23 | 810 | **202** | 2.3 |
| 1187260395 | 82fd3f2 | 13.0; 20.0 | 24; 103 | 847 | | 0 |
| | 843ffb4 | 35.5; **48.2** | 49; 25 | 792 | **169** | 0 |

**Group wait p99 is 2.4 to 3.3 times what it was: 10.2 times the floor, where it was 3.7.** Resuming everything takes a fifth to a quarter of the time.
The last run's machine was short of processors for 200 core-seconds, against 6 to 30 in the others.

| The range over the three seeds, ms | 82fd3f2: p50; p99 | 843ffb4: p50; p99 |
|---|---|---|
| Fork 16 until answered | 87-103; 2,951-4,693 | 161-183; 5,701-7,279 |
| Resume, resident | 16-17; 107-1,932 | 22-27; 1,179-1,757 |
| Resume, parked | 57-67; 420-1,606 | 137-184; 1,766-2,822 |
| Resume, cold | 110-120; 2,503-4,647 | 166-169; 5,701-7,767 |
| Snapshot, stopped | 20-21; 66-121 | 47-52; 127-144 |
| Snapshot, acknowledged | 156-170; 430-497 | 268-282; 1,258-2,289 |
| An idle fork, MiB | 1.3-1.6 | 1.8-2.4 |

In two of the new runs the gateway lost etcd, which is embedded and shares the machine and its disk with both hosts. Those are the runs with interrupted commands.
The old code never did. Why was not looked into.

## The wrong guess
At a quarter of the size the slowest group had fallen from about 30 s to about 9, and we took that for the gain that the full size would show. But a quarter-size run has 14 groups,
and its p99 was one group that the old admission kept out. Its median had become worse in all three pairs ([pager.md](../pager.md)), and that was the figure to believe.

## What is known, and what is not
Nothing was profiled at full size, so **the cause is not known**. The pager, the policy, the stubs, the network device and the limit files all changed between the two commits.

- Some of the loss is expected. The old code paced resumed families, which moved about 80 s of waiting into the resume, where group wait does not count it. That was deleted on
  purpose. Whether the rest of the loss comes before the preemption or after it was not recorded.
- At a quarter of the size, one run each: the pager under the old resource control gave 3.8 s at p50 and 5.1 at p99; the policy without the pager 10.0 and 12.9; both together 7.2 to 7.4 and 8.9 to 9.7.
  That points at the policy, or at what was merged beside it, rather than at the pager.
- On an unloaded host, with two tasks and one run each, most kinds of call cost within a tenth of what they did. Asking the background process took 35 ms against 26, and a first answer 29 against 21.
- The policy deleted the services' memory limit and several heuristics together, without a run for each.

By our own rule a mechanism stays only if alternating runs show its gain, and **the policy and the pager have not passed that test**, other than for the resume. They are in the tree
because the fixes for a host that freezes and for the memory limit are built on them.

## What to try first
1. Record the governor's samples and counters at full size (`FORKYARD_RECORD_SAMPLES`), and split group wait into before and after the preemption. Look for families that are evicted while in use.
2. Run with the services' memory limit back (735fcb4 removed it), and with the policy's slots off.
3. Find why etcd stalls: its disk is shared with the pager's offloads.
