# Where a full host's time goes

**The question.** How far is `weight` at full size from the hardware's limit, does the host compute, write or wait, and why are the last groups last?
[The fleet's table](fleet-table.md) asks the same of `breadth`.

**The method.** Each run was `scripts/performance.sh where COMMIT ceph-in-ram 47 2742857622 --hurry`, with probes and two hosts of 16 GiB, on an otherwise idle AMD EPYC VM of 32 cores and 128 GiB.
All runs had that one seed, and the earlier ones guided the work, so the later ones are not of fresh data. No run is left out. `perf` samples every core 29 times a second, in the runs of every build.
One host works at a time, so the tails below are of groups and sandboxes, and not of machines. These VMs' disks sustained 2,500 to 3,100 MiB/s, where the one of [earlier runs](../host-rig.md) sustained 320.

## The table
Both columns are single runs from which under 10 core-seconds were stolen, on two VMs. [Every run](#every-run) has the others, which were slower.

| | The limit | Before (16a5dea9) | After (0c206651) |
|---|---|---|---|
| **A group's wait:** half; 90%; the last, s | 1.9; 2.4; **3.3** | 6.2; 7.4; **10.6** | 3.9; 4.4; **5.8** |
| **Until a sandbox is paused:** half; 90%; the last, s | **3.9** | 12.0; 17.0; **17.0** | 9.1; 13.4; **13.4** |
| **Until it has answered again:** half; 90%; the last, s | **2.3** | 7.9; 8.4; **8.6** | 9.0; 9.4; **9.5** |
| Fork 16 until answered: p50; p99, ms | | 142; 2,092 | 120; 852 |
| Resume resident: p50; p99, ms | | 27; 135 | 23; 130 |
| Resume parked | | 87; 1,520 | 82; 705 |
| Resume cold | | 99; 2,243 | 109; 452 |
| Snapshot acknowledged | | 136; 1,362 | 119; 287 |

**How the limits were counted.** That of group wait is the floor: the same calls with no sandbox, measured once on another VM of the same kind.
Those of the pause and the resume are the CPU time of Ceph, and in the resume of the programs too, spread over 32 cores, with Forkyard's own processes costing nothing. With their present cost the limits are 10.7 and 6.1 s.

| The machine: before, and after | Until the pause | The pause | The resume | Until all are graded |
|---|---|---|---|---|
| Length, s | 62; 61 | 21; 17 | 8; 9 | 133; 132 |
| Cores busy, of 32 | 20; 21 | 18; 20 | 21; 22 | 10; 10 |
| The same in the busiest 5 s | **29; 30** | 23; 25 | 21; 22 | **30; 25** |
| Disk read, MiB/s | 357; 301 | 797; 634 | 21; 38 | 256; 225 |
| Disk written, MiB/s | 376; 189 | 41; 22 | 208; 686 | 130; 63 |
| Sent over loopback, MiB/s | 91; 104 | 1,738; 2,142 | 1,390; 2,213 | 87; 42 |
| Time in which some thread waited for a core, % | 28; 30 | 36; 41 | 46; 48 | 15; 11 |
| For the disk, % | 16; 4 | 33; 19 | 3; 8 | 5; 3 |
| For memory, % | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Core-seconds of the programs | 710; 732 | 20; 10 | 18; 17 | 777; 787 |
| Of the daemon | 312; 339 | 178; 164 | 66; 77 | 334; 287 |
| Of lazyfs | 61; 52 | 18; 14 | 36; 36 | 70; 64 |
| Of Ceph | 70; 73 | 129; 124 | 45; 57 | 109; 44 |
| Of the gateway, etcd and the janitor | 55; 56 | 26; 16 | 7; 5 | 38; 31 |

The pause's column includes about 4 s in which the driver weighs the store and empties the caches. The last column is mostly the thinking of a few long rollouts.

| What a rollout waited for, mean ms: before, and after | All rollouts | The 16 slowest |
|---|---|---|
| **In all** | 3,611; 2,551 | **8,019; 4,562** |
| Its commands' own CPU time | 1,311; 1,344 | 1,907; 2,464 |
| A core, once started | 501; 333 | 1,348; 500 |
| The store | 368; 115 | 1,594; 206 |
| The queue of commands | 328; 40 | 426; 142 |
| Forks | 290; 137 | 526; 270 |
| Its own snapshots | 72; 25 | 775; 97 |
| The host | 60; 11 | 254; 28 |

The rest is mostly the background process, whose CPU time no command reports, and the way to and from the client.

## What the table says
- **Before, the last groups were last because they waited:** for their own pages after the resume, for cores, and for their branches' snapshots. Fetching [those pages during the resume](../warm-resume.md),
  [letting slow commands give way](../who-gives-way.md) and [cloning large files](../cloned-files.md) removed most of that. Each page has what its change gains alone on a small rig. **At full size they were measured only together.**
- **Now the last groups are mostly those with more work.** Over half of their time is their own CPU.
- **The host is busy at its peak, so it needs less to do.** 30 of 32 cores are in use, where the aim is 22, and the CPU for a rollout has not fallen. The pager has nearly half of the daemon's time, and [is near its own limit](../pager-roofline.md).
- **The pause and the resume leave a third of the cores idle.** The cause was not found. More store reads at once did not shorten the resume, and [70 threads are ready to run meanwhile](../host-cpu.md#idle-cores-in-the-pause-and-the-resume).

## What stands in the way
**A host with no spare cores cannot absorb stolen ones.** Work arrives on the clock, so the queue grows for as long as they are gone.
With 8 to 12 cores stolen for two minutes, offloads fell behind, private memory reached 8 GiB and the hard limit, and the last group waited 71 s. Half of that was its fork, which admission held back.
Even in the run of 8182e0f2, from which little was stolen, the 16 slowest waited 3.0 s for cores.

## Every run
Each had 914 correct rollouts, and no wrong answer or `Interrupted`. Runs with the same letter shared a VM, in this order.

| VM | Commit | Stolen, core-seconds | Group wait: p50; p99, s | p99 over the floor's | Pause; resume, s | Rollouts a core-hour | Fork 16 p99, s |
|---|---|---|---|---|---|---|---|
| A | 7865d2df (0.2.0) | 379 | 12.1; 17.0 | 5.1 | 20.6; 10.0 | 927 | 6.8 |
| A | 16a5dea9 | 142 | 25.9; 36.3 | 10.9 | 16.2; 9.5 | 896 | 15.2 |
| A | 7865d2df | 55 | 8.9; 14.3 | 4.3 | 20.9; 10.4 | 986 | 2.8 |
| A | 16a5dea9 | 7 | 6.2; 10.6 | 3.2 | 17.0; 8.6 | 1,056 | 2.1 |
| B | 518a330a: compressed offloads, resting sandboxes | 977 | 14.7; 37.0 | 11.1 | 27.3; 9.8 | 885 | 19.3 |
| B | 518a330a | 29 | 8.1; 12.2 | 3.7 | 17.1; 9.4 | 986 | 2.7 |
| C | 0c206651: clones, express slots, the warm resume, shapes | 9 | 3.9; 5.8 | 1.7 | 13.5; 9.5 | 1,058 | 0.9 |
| C | 0c206651 | 2,302 | 44.1; 70.8 | 21.2 | 17.5; 40.9 | 770 | 28.3 |
| D | 8182e0f2: more writes at once, a later backlog rule | 33 | 5.9; 7.8 | 2.3 | 14.1; 10.1 | 1,022 | 0.9 |
| E | 7865d2df | 23 | 9.4; 18.2 | 5.5 | 16.9; 9.1 | 1,022 | 2.3 |
| E | 338af04a: cheaper first writes, fixes | 17 | 3.7; 5.6 | 1.7 | 13.6; 10.1 | 1,064 | 0.6 |
| E | 7865d2df | 82 | 15.4; 22.9 | 6.9 | 17.5; 8.7 | 974 | 7.2 |
| E | 338af04a | 358 | 11.0; 14.5 | 4.4 | 15.5; 13.3 | 935 | 1.6 |
| E | 7865d2df | 373 | 13.9; 21.8 | 6.6 | 22.4; 10.4 | 949 | 3.0 |
| E | 338af04a | 72 | 5.3; 7.2 | 2.2 | 15.0; 10.6 | 1,022 | 1.2 |

In the three runs of 338af04a, 1%, 26% and 11% of the grades, which run with no bound, lost more time than the default `max_lost` allows.

**Our wrong guess.** We had blamed [the slowdown since 0.2.0](cost-of-c8c979a7.md) on the CPU time of the meter of lost time. The profiles of the four runs on A show no such cost: the daemon's packages differ by a few percent.
The slow run of 16a5dea9 evicted memory that was in use, and admission then held forks for 14 s while 20 cores were busy.

## The slow disk
Three copies of `scripts/host-rig.sh slow 731502846` ran side by side on VM B, while about 360 core-seconds were stolen from it. They have not been repeated on later code. The rig's floor was 3.3 s.

| | Written; read, GiB | Pause; resume, s | Group wait p99, s |
|---|---|---|---|
| 16a5dea9, at 80 MiB/s | 12.9; 23.8 | 22.8; 6.3 | 30.6 |
| 518a330a, at 80 MiB/s | 10.4; 19.9 | 14.6; 5.2 | 23.4 |
| 518a330a, at 40 MiB/s | 10.8; 21.4 | 24.8; 7.6 | 82.7, and 84 commands were `Interrupted` |
