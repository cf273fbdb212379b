# Where the fleet's time goes

**The question.** At 400 hosts, how far is each phase of `breadth` from the hardware's limit, do the machines compute, send, write or wait, and why are the last hosts last?
And why did hosts stop, and 20,132 rollouts fail, in [the last run](forty-hosts.md#then-400-hosts)? No host has stopped on [the slice](../slice.md), which has two hosts,
no network and a model for a store. No smaller cluster has the load of 400 hosts on one etcd and one Ceph, nor a slowest machine of 100.

**The method** is in [deploy/fleet](../../deploy/fleet/README.md). Each host is now pinned to one core, as the profile says; earlier runs let four hosts share four.
The machines are virtual, with AMD EPYC processors, and their network is a tunnel that uses their own cores. Their speed varies by up to a factor of two between clusters. Each run was made once.

**The table is of 200 hosts, half the full size.** The run on 400 [did not get past its ramp](#400-hosts-the-stores-index-stopped-the-run), and left too little machine time for another.

## 200 hosts
This was aa9998bd with the changes 129a24d4 to babb26ac, on `deploy/fleet/200-hosts`, with no fault injected: `breadth --seed 30211 --patience 8m --allow-interrupted`. It had 166,484 sandboxes live.
**All 1,818,348 answers were right, none of 223,092 rollouts failed, and no host stopped.** 10,830 commands were interrupted, and every gate on time was missed.
We stopped it three minutes into the final compaction, so there was no `fsck`. The report is [breadth-200.json](reports/breadth-200.json).

| | Ramp | Hold | Pause | Storm | Resume | Grading |
|---|---|---|---|---|---|---|
| **Time, s** (gate) | 580 | group wait p99 8.6 | **105** (60) | **9.7** (3) | **198** (60) | 197 |
| **The limit, s** | 493 | 0.74 | 57 | 1.1 | 34 | 26 |
| Half of the hosts had finished, s | | | 66 | 5.7 | 125 | 178 |
| 90% | | | 75 | 7.6 | 154 | 183 |
| The last | | | 103 | 9.7 | 198 | 197 |
| A request is | preparing a task | a group's wait | a sandbox, until saved | 16 forks, until answered | a sandbox, until answered | a grading command |
| Its p50; p99, s | 23; 78 | 3.4; 8.6 | 44; 84 | 4.9; 8.4 | 107; 169 | 1.3; 18 |
| **The hosts' cores up to the 90%, in percent** | | | | | | |
| Computing, in sandboxes | 19 | 16 | 4 | 15 | 8 | 15 |
| Computing, in Forkyard's processes | 20 | 27 | **46** | **43** | **44** | 23 |
| Computing, in the kernel's threads | 4 | 7 | 9 | 4 | 3 | 9 |
| Sending (the tunnel) | 1 | 2 | 2 | 2 | 4 | 1 |
| Waiting for the disk | 0 | 0 | 3 | 1 | 0 | 0 |
| Waiting for the store | 1 | 1 | 14 | 4 | 7 | 0 |
| Waiting for etcd | 1 | 1 | 0 | 0 | 0 | 0 |
| Waiting otherwise, with a call in hand | 5 | 8 | 0 | 1 | 0 | 3 |
| No request | 34 | 18 | 0 | 0 | 0 | 25 |
| Finished, and waiting for other hosts | | | 11 | 27 | 17 | 3 |
| The virtual machine's own agent | 11 | 20 | 9 | 2 | 13 | 18 |
| Stolen by the hypervisor | 3 | 1 | 2 | 1 | 3 | 1 |
| **The first 90% of the hosts; the last 10%** | | | | | | |
| Sandboxes on each | | | 825; 826 | **77; 104** | 822; 849 | 823; 843 |
| CPU for each sandbox, ms | | | 53; 66 | 58; 68 | **104; 139** | 104; 123 |
| A fixed loop, µs | | | 1,745; 1,896 | 1,739; 1,876 | 1,659; 1,902 | 1,721; 1,771 |
| Stolen, % | | | **1; 13** | 2; 2 | 4; 5 | 1; 2 |
| Why they were last | | | Slower machines | More work | Slower machines | Slower machines, and more work |

The ramp and the hold run on the clock, so no host finishes them, and their percentages are of the whole phase. In the hold a resume took 93 ms at p50 and 533 at p99 when resident, 133 and 823 when parked, and 335 and 3,160 when cold (171 samples).

**How the limits were counted.** Each is the larger of two bounds, both from this run.
- *The cores.* What ran inside the sandboxes' own cgroups, spread evenly over the hosts, with Forkyard's processes costing nothing. That was 14 ms for a fork with its answer, 15 for a resume and 32 for grading.
  A host has 80 forks and 825 sandboxes, and a group is 16 forks and gradings on one core. The ramp's last step is due at 480 s, and a step's programs take 13.
- *The store.* The bytes over the best rate that it kept up for 15 s or more: 45 GiB at 805 MiB/s in the pause, and 74 GiB at 2.2 GiB/s in the resume. Its cores were then 70% busy, so its true limit may be a third lower.

**How the shares were measured.** They come from each core's and each cgroup's counters, every second. Idle time is divided by what the host's goroutines were in, which was sampled every 12 s on each host.
The kernel counts a wait for a lazy file as one for the disk, so only the time for which the disk was busy counts as that.

### What the table says
**The hosts are busy, so each needs less to do.** Forkyard's own processes take 3 times what the sandboxes do in the storm, and 5 times in the resume. etcd was never over 54% busy, nor a gateway's machine.
1. **The resume is six times its limit.** Every batch fetched its whole packs at once: a host had about 44 reads in flight, and all 74 GiB came in the first 40 s. Hardly a sandbox started in the first 20 s, as witnesses queued behind those reads.
   The daemons were so far behind that over 3,700 commands were interrupted "as its host stood still". Some restores timed out reading memory, and succeeded when retried.
   Hosts then changed sandboxes' priority 290,000 times and dropped their caches 168,000 times. In one profile of 8 s, the governor had 17% of a daemon's CPU and the meter 8%.
2. **The pause was bound by the cores for 45 s, and then by the store for 30.** 88% of the captures needed no trial.
3. **The storm's tail is placement.** The last host was given 128 forks, where an even share is 80. Even the median host took 5.7 s, at 58 ms a fork.
4. **Grading is paced by the driver,** which has one task for each host in flight. It interrupted about 3,300 commands, many "as the store did not answer", although hosts made only 901 reads of it. We did not find why.

The machines' own agent grows with the number of processes, and a real host would not have it. Nor would it have three neighbours in its kernel: 1.4 GiB of each machine was in the slab of the [shrinkers' bitmaps](../scale-kernel.md), and the fullest had 2.1 GiB free.

## 400 hosts: the store's index stopped the run
This was 16a5dea9 on `deploy/fleet/400-hosts`, with no fault injected. A hypervisor stole 9% of the hosts' time and 17% of the store's, and up to 67% on single machines. **It never got past the ramp.** It met two failures that no smaller test had shown.

### An idle cluster kept the store from working
With no sandbox at all, the base image could not be imported in two minutes. Each host had been given all 72 of Ceph's gateways, as in earlier runs.
Since then `blob/agreement.go` has come to write an object at every endpoint and read it at every other, to find one that leads to a replica.
That is 400 × 72 × 71, or 2.0 million reads a round, with a deadline of one second. No round could finish, so each began again after 5 s.

Gateways answered `SlowDown`, and held up to 9,800 connections each. The bucket gained 136,000 empty objects in four minutes. Ceph still did not answer a minute after the hosts had been restarted with four endpoints each, until we restarted its gateways too.
`deploy/forkyard.sh` now gives each role four endpoints, and the run below had that.

### The ramp collapsed
We stopped it after five minutes. No answer was wrong, no rollout had yet failed and no host had stopped, but 25,651 commands had been interrupted. The percentages are of the hosts' cores.

| Minute | Live at its end; due | Sandboxes, % | Forkyard | Kernel | Sending, and the agent | Disk | Stolen | **Waiting for the store** | Other waits | No request | GiB saved |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 35,000; 35,200 | 17 | 20 | 2 | 7 | 1 | 10 | **30** | 1 | 12 | 18.9 |
| 2 | 67,000; 70,400 | 16 | 20 | 2 | 6 | 2 | 7 | **33** | 3 | 11 | 9.9 |
| 3 | 78,000; 105,600 | 16 | 29 | 2 | 7 | 2 | 9 | **34** | 1 | 1 | 4.5 |
| 4 | 84,000; 140,800 | 12 | 32 | 3 | 8 | 2 | 9 | **34** | 1 | 0 | 4.6 |

The store was far from its hardware's limit: its machines were 35% busy, and their disks 5%. It was short of turns at one lock.
1. **One shard of the bucket's index fell a minute behind.** Each PUT or DELETE writes twice to one of 11 shards, and each listing reads all 11. A read waits for the write before it to commit, and the next write for the read,
   so listings end the overlapping of writes. One shard's commits took 55 ms, which allows 18 a second. Its requests waited up to 64 s, and those of two other shards 13 and 21 s.
2. **Most of that traffic was our bookkeeping.** The index saw about 85 listings a second. Each host lists its term's folder every 20 s, and at once again if that fails. A save adds a witness and deletes the last, and each host writes a probe.
3. **The queue then shut other requests out.** An OSD takes 256 clients' messages at a time, and this one also served a channel on which gateways hear of changes. 48 gateways lost that channel within ten seconds.
   From then on the store read its own metadata 50,000 times a second, on three OSDs, beside 1,400 reads of data. A healthy store makes no such reads, so we infer that gateways had turned their caches off.
4. **Witnesses timed out after two minutes.** Hosts then handed starts back, and refused sandboxes because they could not use the store. Hosts also failed 83 times to extend their terms there.

The last run's hung setups and refused resumes had the same messages, and probably this cause. If a late renewal meets such a store, a host is fenced and loses its sandboxes, which would explain the hosts that stopped. **That was not shown:** none stopped here.

**Our wrong guesses.** We sized the store by bytes and by reads, and never counted writes to its index. We also expected the hosts' memory to give out first; at least 10.8 GiB of each machine was free.

`deploy/ceph.sh` now gives the index two shards for each OSD, and lifts the limit on messages. Hosts now compare endpoints only when they use them, and list less. The run on 200 hosts had all of these, and its ramp kept to the clock,
but it also had half the load and quieter machines. So it does not show which change mattered, nor that 400 hosts now get through.

## 400 hosts again
**The question.** With the cures that [eight](eight-hosts.md) and [forty](forty-hosts.md#a-second-run) hosts have passed, do 400 get through the ramp, and how far are they from the gates? Only this size loads one etcd and one Ceph index with 400 hosts.
The run is given 28 minutes from the request for machines, whatever phase it is then in.
