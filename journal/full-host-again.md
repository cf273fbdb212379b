# A full host again: why the pager and the policy were slower

## Problem
[At full size](runs/first-full-size-run.md) the pager and the policy had taken group wait p99 from 10-20 s to 29-48 s, and nobody knew why. This time we recorded every call,
the governor's samples, each request to the disk with its stack, and a CPU profile. [pager-cost.md](pager-cost.md) and [start-cost.md](start-cost.md) have what was
taken out of the pager and of a start on the same day. This entry is about the policy, the pause and the resume.

## How it was measured
The switches are in c648fea. Most runs were cut off 30 to 50 s after the resume, when the queue had emptied. Their *wait* is the slowest sandbox's time in calls until then, for the
median and the worst group. **It leaves out forks and the later calls, so it is lower than group wait.** [performance.md](../docs/performance.md) has whole runs.

- **Full size:** an idle VM of 32 cores, Ceph on tmpfs, probes, seed 2094417753.
- **Quarter size:** eight VMs of 8 cores, each running every variant in its own order. 12 tasks, 125 samples of each probe, 4.5 GiB, the disk capped at 375 MiB/s, and the store in memory.
  Without the cap and the probes the quarter-size job does not show the collapse at all, which is why it had misled us. The hosts' own processes do not shrink with the job, hence the extra half GiB.
  One VM's speed drifts by a half between runs, so only a result that holds on most of them means anything.

## What was wrong
1. **The host evicted the memory of families that were in use.** At 95% it dropped the least active family, which was called again within a second. Without its base, a sibling's offload
   writes whole pages in place of deltas, and its pause reads the base again. So each eviction made memory and the disk shorter: 11 GB were evicted in 25 s, of 5.7 GB.
2. **It parked every long-idle sandbox.** A park writes again all that has been offloaded, to free the 2 or 3 MiB that are left, and a sandbox that was only thinking must then wake.
3. **A pause captured a whole group and then uploaded it.** The captures were written to the disk and read back meanwhile.
4. **The first families to be resumed began work while the rest were loading**, and both took longer.
5. **One command for each core left 10 to 15% of the cores idle** with a queue of seconds, as commands also wait for pages.

## Each change taken out in turn
Quarter size, with all the other changes in. The worst group's wait in s, on each of the eight VMs.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | |
|---|---|---|---|---|---|---|---|---|---|
| All the changes | 5.9 | 4.6 | 5.0 | 3.4 | 6.1 | 6.7 | 2.7 | 3.4 | |
| The long idle are parked | 6.5 | 6.9 | 3.9 | 4.7 | 12.8 | 18.5 | 3.8 | 3.7 | Worse in seven. |
| Families in use are evicted | 4.6 | 6.8 | 3.7 | 3.5 | 6.4 | 5.5 | 3.7 | 2.9 | No difference: memory now seldom gets that short. |
| Offloads by size, not by size times idleness | 7.6 | 6.0 | 4.2 | 3.3 | 13.0 | 5.5 | 3.3 | 3.2 | No difference. |
| File names are dropped after 2 s, not once long idle | 5.7 | 5.1 | 3.7 | 2.9 | 6.3 | 5.3 | 4.8 | 3.6 | No difference. |
| The pager's disk requests are not limited | 6.8 | 5.1 | 3.6 | 3.1 | 4.6 | 4.5 | 6.7 | 3.2 | No difference. |
| *The pause*, s: all the changes | 17.4 | 18.4 | 15.5 | 16.1 | 17.5 | 17.6 | 16.7 | 16.6 | |
| *The pause*, capturing first | 23.5 | 22.2 | 18.5 | 20.6 | 22.9 | 23.3 | 21.0 | 20.9 | Worse in all. |

With 4 GiB, where families were evicted, the pause took 35 to 36 s and the wait was 8.5 to 15.2 s. With 4.5 GiB and no eviction they were 17 to 19 and 5.7 to 9.0. Two things changed there, so that is no proof.
Holding back a batch's answer made the resume 3.4 to 4.4 s where it had been 4.2 to 6.3, on all eight. It did not help the wait, which was longer on four and shorter on two.

With three commands for every two cores, and with one for each, the waits were 7.4 and 6.8, 7.0 and 8.4, 4.3 and 4.6, 3.9 and 5.4, 7.9 and 7.8, 6.5 and 6.9, 4.1 and 3.8, 3.4 and 4.8: shorter on five.

## At full size
Three VMs, each in the order of its rows. The first had the pager as it was in the morning. The limit on the pager's disk requests is on unless the row says otherwise.

| VM | | Wait: median; worst, s | Queued before; after the pause, s in all | Pause; resume, s |
|---|---|---|---|---|
| 1 | One command a core; no files loaded, no own pages fetched together | 14.7; 19.8 | 371; 4,139 | 33; 11 |
| | The same, with batches answered one by one. The VM was short of processors for 869 s. | 25.1; 32.7 | 1,709; 6,969 | 48; 27 |
| 2 | One command a core. It collapsed before the pause. | 16.3; 22.2 | 2,635; 2,992 | 27; 14 |
| | The same, with no files loaded and no own pages fetched together | 8.4; 10.1 | 295; 1,977 | 27; 10 |
| | Three commands for two cores, and a head start of 30 s | 6.1; 7.6 | 73; 538 | 30; 12 |
| 3 | The same, offloading from 45% in place of 60 | 5.9; 8.0 | 64; 502 | 27; 11 |
| | No limit on the pager's disk requests | 10.0; 13.4 | 235; 1,722 | 28; 14 |
| | As VM 2's last | **No result in 400 s.** Its logs were not kept, so we do not know whether the job or the rig had stopped. | | |
| | Offloading from 45% | 10.4; 14.5 | 1,075; 937 | 29; 17 |
| | No limit on the pager's disk requests | 16.9; 28.0 | 353; 1,171 | 37; 19 |
| | As VM 2's last | 6.2; 7.5 | 31; 735 | 30; 16 |

The pause here includes emptying the caches, which takes 3 to 5 s.

**No variant has its three alternating runs at full size.** In particular, loading usual files and fetching a process's own pages together have one pair, which the collapse spoiled. They stay on the evidence of
two profiles, in which Ceph took about 190 core-seconds after the resume without them and 80 with them; the pager had changed between those too. They should be the next to be run without.

## Choices
- **The policy no longer evicts a family in use.** That showed no gain, so it is deleted. The pager still does it as a last resort, when private memory leaves no room.
- **The long idle are parked only when offloading is not enough**, just before new groups would be refused. No run of `weight` gets there, so that mark is a judgement.
- **A pause captures a sandbox when it can upload it.** A capture that drags gives up its place after 3 s. That has a price: with 8 of 16 sandboxes stuck in `vfork`, a pause took 19 s
  where it had taken 10, and 40 without that rule ([review](runs/attack-review-3.md)).
- **Batches that arrive together are answered together**, once their families' memory and usual files have loaded. That time is in the resume's figure. A batch that has queued, or that comes from a dead host, takes no part.
- **Three commands for every two cores.**
- **The pager's large reads and writes take turns at the disk** with the others. We had taken that out after the quarter-size runs, and put it back after two full-size ones.
- File names are dropped later. That is one threshold in place of another, and saves four fifths of the drops, but it has shown no gain.
- Not kept: ordering offloads by idleness, offloading earlier, and a head start of 30 s in place of 6. A review found that the second put a dead host's sandboxes behind commands that came after them.

## Where the time goes now
For 20 s after the resume the host is short of cores. About 580 rollouts each want a call every 4 s, and every call is cold. The order of the queue cannot change the average wait, since those who are
served sooner only come back sooner. In one profile of the 45 s after the resume, of 1,150 core-seconds, the programs took 620, the daemon 270, Ceph 80 and lazyfs 70. The daemon's largest item is bringing back
private pages (60), half of it decoding a resumed sandbox's own pages again after each offload.

**The host can still collapse before the pause.** In one full-size run the disk wrote 370 MB/s where the job needs 600. Private memory rose to 7 GB, the host reached its limit, and the kernel's
reclaim made everything slow for 20 s. A third of what is written is copies of the data file.

## More tasks
Quarter size at 95cd327, whole runs with no probes, seed 3391745021. 12, 18 and 36 tasks stand for 47, 70 and 140. No rollout failed and no answer was wrong. At 70 tasks the host used to [collapse](runs/performance-before-the-pager.md#against-sandboxes-per-host).

| Tasks | Group wait p99, s | Correct rollouts a minute | Pause; resume, s |
|---|---|---|---|
| 12 | 3.3, 2.9, 3.2 | 54, 54, 54 | 17; 6 |
| 18 | 20.7, 21.7 | 71, 71 | 25; 10 |
| 36 | 237, with one command `Interrupted` | 73 | 49; 23 |

The pause and the resume are from one run of each. The rate at 12 tasks is set by the longest rollout's thinking, so it is an easy bar. Three more runs were lost to the rig, whose store in memory had left the VM none.
With the capped disk, most runs lost the embedded etcd for some seconds. In the one that we read, that was while tasks were being prepared, which writes the most.

## An overfull host
[The ten minutes](policy.md#ten-minutes-of-it) with 96 sandboxes, now on 4 cores, passed at 95cd327 and at a821091. The longest calls took 47 and 34 s, where the bar is 60.

**With 144 sandboxes on a host of 3 GiB it failed at 95cd327**, which was the first that we ran: one command waited over a minute for a slot. That commit had the head start of 30 s, which is our guess at the cause.
Two more runs of that size, one from before these changes and one with the head start back at 6 s, filled their VM's disk with the store after three minutes, and so settle nothing.

## Wrong guesses
- That the quarter-size job could judge the depth of the disk's queue. It has a quarter of the requests in flight, and a cap in place of a real disk's queue.
- That sandboxes' chunks were interleaved in a pause's packs. They lie together, in runs of 4 MiB. It was the reader that asked for them a window at a time.
- That a directory on tmpfs would do as the store. Its pages are charged to the host that wrote them, which was then killed at its limit.
- A full-size run on a machine that others were using gave a wait of 105 s, and showed nothing but the profile.
