# Where the fleet's time goes

**The question.** At 400 hosts, how far is each phase of `breadth` from the hardware's limit, do the machines compute, send, write or wait, and why are the last hosts last?
And why did hosts stop, and 20,132 rollouts fail, in [the last run](forty-hosts.md#then-400-hosts)? No host has stopped on [the slice](../slice.md), which has two hosts,
no network and a model for a store. No smaller cluster has the load of 400 hosts on one etcd and one Ceph, nor a slowest machine of 100.

**The method** is in [deploy/fleet](../../deploy/fleet/README.md). Each host is now pinned to one core, as the profile says; earlier runs let four hosts share four.
The machines are virtual, with AMD EPYC processors, and their network is a tunnel that uses their own cores. Their speed varies by up to a factor of two between clusters. Each run was made once.

The newest table is of the full size. Below it are the earlier run on [200 hosts](#200-hosts), and the one on 400 that [did not get past its ramp](#400-hosts-the-stores-index-stopped-the-run).

## 400 hosts
This was f85eb95d on `deploy/fleet/400-hosts`, with no fault injected: `breadth --seed 400177 --patience 8m --allow-interrupted`. It followed runs on [eight](eight-hosts.md) and [forty](forty-hosts.md#a-second-run) hosts, and had 333,023 sandboxes live.
**All 3,493,310 answers were right, none of 446,178 rollouts failed, and no host stopped or was marked dead.** 7,630 commands were interrupted, and every gate on time was missed.
The run had 28 minutes, so we stopped it after grading, with no compaction or `fsck`. The later changes to the CPU time of a start are not in it.

**Each machine now has a fifth core,** for its own agent, the tunnel and unbound kernel threads. Part of the gain over the run on 200 hosts is that, and we cannot say how much.

| | Ramp | Hold | Pause | Storm | Resume | Grading |
|---|---|---|---|---|---|---|
| **Time, s** (gate) | 537 | group wait p99 9.5 | **79** (60) | **8.9** (3) | **108** (60) | 112 |
| **The limit, s** | 493 | 0.66 | 38 | 0.9 | 34 | 25 |
| Half of the hosts had finished, s | | | 53 | 5.3 | 86 | 104 |
| 90% | | | 61 | 6.8 | 94 | 107 |
| The last | | | 75 | 8.9 | 108 | 112 |
| A request is | preparing a task | a group's wait | a sandbox, until saved | 16 forks, until answered | a sandbox, until answered | a grading command |
| Its p50; p99, s | 17; 61 | 3.2; 9.5 | 33; 64 | 4.2; 7.5 | 66; 95 | 0.9; 6.6 |
| **The hosts' cores up to the 90%, in percent** | | | | | | |
| Computing, in sandboxes | 18 | 17 | 7 | 13 | 11 | 23 |
| Computing, in Forkyard's processes | 18 | 25 | **58** | **38** | **55** | 23 |
| Computing, in the kernel's threads | 1 | 3 | 4 | 1 | 2 | 2 |
| Sending (the tunnel) | 1 | 1 | 1 | 1 | 3 | 1 |
| Waiting for the disk | 0 | 1 | 0 | 1 | 0 | 0 |
| Waiting for the store | 1 | 1 | 9 | 9 | 3 | 0 |
| Waiting for etcd | 1 | 1 | 0 | 0 | 0 | 1 |
| Waiting otherwise, with a call in hand | 4 | 9 | 0 | 3 | 0 | 6 |
| No request | 44 | 23 | 0 | 0 | 0 | 26 |
| Finished, and waiting for other hosts | | | 13 | 21 | 9 | 4 |
| The virtual machine's own agent | 5 | 10 | 5 | 7 | 11 | 9 |
| Stolen by the hypervisor | 7 | 9 | 3 | 7 | 6 | 4 |
| **The first 90% of the hosts; the last 10%** | | | | | | |
| Sandboxes on each | | | 827; 804 | 79; 86 | 841; **686** | 827; 806 |
| CPU for each sandbox, ms | | | **50; 66** | 44; 51 | **76; 105** | 63; 69 |
| A fixed loop, µs | | | 1,492; 1,652 | 1,525; 1,566 | 1,505; 1,624 | 1,503; 1,539 |
| Stolen, % | | | 3; 9 | 8; 12 | 6; 9 | 5; 6 |
| Why they were last | | | Slower machines | Slower machines, and a little more work | Slower machines | The driver's pace |

In the hold a resume took 113 ms at p50 and 678 at p99 when resident, 148 and 883 when parked, and 388 and 1,740 when cold (170 samples). The storm read 1.09 times the bytes that it needed, which meets that gate.

**The limits** are counted as [for 200 hosts](#200-hosts). Inside the sandboxes, a fork with its answer took 11 ms, a resume 13 and grading 30. For the store we doubled that run's best rates, as it has twice the machines.
The pause needed about 60 GiB, by the run on forty hosts, and the resume read 150 GiB. The agent's and the tunnel's shares of a host's core are estimates, since they may have run on the spare one.

### What the table says
1. **The hosts are busy, so each needs less to do.** The median host alone misses the gates of the storm and the resume. For 60 s on all but the slowest machines, a resume must cost about 45 ms in all, where it costs 76.
2. **The tails are shorter.** In the resume the last host ended 22 s after the median one, where it was 73 s, as slow hosts [gave a fifth of their sandboxes away](../resume-tail.md). The last host of the storm had [an even share](../storm-placement.md), and lost 24% of its core to the hypervisor. A pause cannot move work.
3. **The store is near its limit in the pause.** Its cores were 56% busy over the whole phase, with 13% more stolen. Hosts wrote 260 KiB a sandbox, where forty hosts on a less loaded store wrote 190. So [late packs](../slow-storage-node.md#on-real-disks) are probably still written again too often.
4. **The group wait is one core's time for a whole group.** Its 16 forks, 32 calls and 16 gradings take about 2 s of CPU on one host, while the fleet's cores are a third idle. Spreading a group over several small hosts would cut that, at the price of more cold starts. It was not tried.
5. **Interruptions with no fault remain, nearly all from the resume.** 2,426 were for a command's own lost time in it, and 23 came in other phases. 5,181 were for marks on background jobs, in the resume or in the grading that followed.
   5,114 said that the host was suspended, on 88 of the 100 machines, so the [late beat](../standstills.md) is not cured. The other 2,516 blamed the store, for reads that a sandbox was waiting for. The resume made 1.4 reads a sandbox.
6. **Clients retried about 1,200 calls because a gateway had been silent for 2 s,** in six bursts. Up to 48% of a gateway's machine was stolen in the resume. We did not confirm that as the cause.

### What stands in the way
- The CPU time of a start, a resume and a capture, which is spread over many small parts.
- In a resume, the daemon's goroutines queue for over a second on a saturated core. Fewer starts and first commands at once on a host of one core may cure that, and was not tried.
- Reads that a resumed sandbox still makes by itself, behind whole packs on a busy store. Small families load no whole packs.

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

### What that table said
**The hosts are busy, so each needs less to do.** Forkyard's own processes take 3 times what the sandboxes do in the storm, and 5 times in the resume. etcd was never over 54% busy, nor a gateway's machine.
1. **The resume is six times its limit.** Every batch fetched its whole packs at once: a host had about 44 reads in flight, and all 74 GiB came in the first 40 s. Hardly a sandbox started in the first 20 s, as witnesses queued behind those reads.
   The daemons were so far behind that over 3,700 commands were interrupted "as its host stood still". Some restores timed out reading memory, and succeeded when retried.
   Hosts then changed sandboxes' priority 290,000 times and dropped their caches 168,000 times. In one profile of 8 s, the governor had 17% of a daemon's CPU and the meter 8%.
2. **The pause was bound by the cores for 45 s, and then by the store for 30.** A later look at the samples showed that the store was saturated throughout. 88% of the captures needed no trial.
3. **The storm's tail is placement.** The last host was given 128 forks, where an even share is 80. Even the median host took 5.7 s, at 58 ms a fork.
4. **Grading is paced by the driver,** which has one task for each host in flight. It interrupted about 3,300 commands, many "as the store did not answer", although hosts made only 901 reads of it. They were [marks from the resume](../standstills.md).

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
