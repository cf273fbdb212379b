# Thousands of sandboxes on one kernel

## Problem
The first `breadth` run at full density (9257a3b; 12 hosts, four to a machine of 4 cores and 16 GiB, so 3,300 sandboxes a
kernel) gave no wrong answer. But some calls stalled for 3 s in the hold, and the cold resume began at 50 sandboxes a second on
each machine and ended at about two. We had expected descriptors, threads or loop devices to run out. None did: a machine had
11,000 threads, and 7 GiB available. `perf` showed two costs that grow with *cgroups times superblocks*, and each sandbox has a
memory cgroup and several superblocks.

## Removing a memory cgroup
`memcg_reparent_list_lrus` visits every superblock's lists under the mutex that all cgroup changes take. It had 3.4% of a
machine's CPU while about five sandboxes a second were destroyed: some 25 ms each, during which nothing can fork. In the pause it
had 6.7%, and waiters spinning on mutexes had 5.2% more.

So a closed jail's memory group is now kept for the next (b844eb6). One that is still charged over 256 KiB is passed over.
Our first version also kept groups that had seen an OOM kill, and a test caught the next sandbox being blamed for it. Afterwards
the longest wait for any kernel lock in 15 s of a hold was 52 ms. We had hoped that this would cut the group wait, and it did not:
2.30 s at p99 before and 2.11 s after, at 40 hosts. It is done on cgroup v1 only, as we had no v2 machine to try it on.

## Reclaim
Once a machine's free memory is gone, each pass of reclaim visits every memory cgroup, and in each a bitmap of all shrinkers.
`shrink_node` then took 72 to 83% of the CPU. The remedy is never to get there, and what took us there was page cache: 4 MiB for
each resumed sandbox. `cachestat` on one showed 2.5 MiB in its *own* memory file, which nobody shares. It had about 140 changed
runs mapped from that file, and each fault read 64 KiB around.

A resume now copies up to 2 MiB of changed pages, as a wake does (8e5289b). One run each, on 40 hosts:

| | before (d19e040 with the change of 30fe22d) | after (301f3e1) |
|---|---|---|
| Resume 33,018 cold, until all have answered | 148 s | 81 s |
| Grade them | 137 s | 47 s |
| RAM for each sandbox, page cache aside | 2.14 MiB | 2.41 MiB |
| Correct rollouts per core-hour | 13,189 | 16,471 |

The price is the third row: copied pages cannot be reclaimed. Other commits landed between the two runs, one of which stopped
read-ahead in the chunk cache's files (9f84e3d), so not all of the gain need be this one.

## What is left
The bitmaps themselves are quadratic. The slab of their size held 1.0 GB on a machine with 3,400 groups, charged to no cgroup.
One host of 750 sandboxes to a kernel would pay a sixteenth of that; 10,000 would pay about 9 GB. Fewer superblocks for each
sandbox is the cure, for instance one file system with project quotas in place of a loop device each.
