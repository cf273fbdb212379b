# Eight hosts on real machines

**The questions.** The slice has a model for a store, no TLS, no network and one kernel, and it has never shown the standstills of [the run on 200 hosts](fleet-table.md).
1. Does one slow storage node cost little on Ceph's real disks?
2. What does a host cost with its own kernel and TLS?
3. What is a daemon doing when it stands still for a second?

Eight hosts and twelve storage nodes (`deploy/fleet/8-hosts`) answer all three. Four hosts share a machine, as in the large runs, and four have one each.

Each column is one run of `breadth --samples 0 --hold 60s`, with about 6,600 sandboxes, on other virtual machines than the rest. A step came every 35 s in the first round and every 45 s in the second.
The slow node's disk was capped at 4 MiB/s from the end of the ramp or in the hold. We stopped every run before its grading had ended. No answer was wrong.

| | 6a4b0d52, calm | The same, one slow node | With the cures, three storage nodes | With the cures, one slow node of twelve |
|---|---|---|---|---|
| Pause: half of the hosts; the last, s | 44; 64 | 46; 88 | 44; 54 | 70; 143 |
| CPU for each sandbox in it, ms | 42 | 48 | 47 | 75 |
| Waiting for the store in it, % | 1 | 3 | 1 | 4 |
| Written, MiB | 1,062 | 1,816 | 1,092 | 1,949 |
| Storm, s; most forks on a host | 5.9; 96 | 7.3; not counted | 6.1; 80 on the last | 7.2; 80 on the last |
| Resume: half of the hosts; the last, s | 132; 151 | unfinished after 230 | 91; 116 | 110; 130 |
| Waiting for the store in it, % | 2 | | 2 | 0 |
| Commands interrupted for the store | 0 | 26 | 0 | 0 |

The second round had two machines of four hosts, and the cures of [the storm](../storm-placement.md), [the resume](../resume-tail.md), [the standstills](../standstills.md) and [late packs](../slow-storage-node.md#on-real-disks).
The last column's machines were much slower than the others, so compare the waits and not the times.

## What they showed
1. **One slow node costs the hosts 3 to 4% of a pause in waiting, and next to nothing in a resume.** It makes them write 1.8 times the bytes. In the last column one host waited 25 s for its last pack, which has been [fixed since](../slow-storage-node.md#on-real-disks).
2. **A host with its own kernel is short of memory, and not of cores.** A machine of 4 GiB leaves it 3.3 GiB, so it parked about 230 of 820 sandboxes, and refused the last batches of its resume. Its calls cost about what they did on a shared kernel.
   In a profile of the pause the daemon had 64% of the core and the kernel's threads 11%. No part of the daemon had over 11%. TLS was not among the first 130 functions that we listed, but those were only our own.
3. **The daemon had not stood still; it was late** ([the trace](../standstills.md)). With three threads, and with the timers that were later taken out, 198 commands still lost over a second to a standstill. In each case something else had taken over half of the host's core in one of the last nine seconds.
   Mostly that was the virtual machine's own agent, which runs at nice -10, and uses most of a core once the machine has thousands of processes. A pinned host cannot move away from it.
   One daemon got 5% of its core for 11 s, missed its renewals, and was marked dead by the janitor. It lost nothing, thanks to the long lease. **This probably also explains the hosts that stopped in earlier runs,** when the lease was 5 s.
   The larger plans now leave each machine a core that no host is pinned to.
4. **The emptiest host got most of the new tasks, and stayed the emptiest.** Preparing them kept it so busy that it refused their children, which then went elsewhere. It ended with 375 sandboxes, and the fullest with 974.
   A host with few sandboxes now gets new tasks only until it is 2.5 times as busy as a usual one.
5. **A resume made 2.5 to 3.1 reads a sandbox,** where 200 hosts had made 0.9. A batch did not load a pack whole if any chunk of it had come, and since batches take turns, a lone relative often comes first. It now does.
6. **SIGTERM took 43 s on a host of 820 sandboxes, and 67 s on one of 858,** during grading. That is a pause's CPU time, so it misses a notice of 30 s. On three cores of another machine, a host with 48 sandboxes that computed without a break stopped in 10 s.
