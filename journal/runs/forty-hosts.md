# Forty real hosts, with a slow disk and a silent node

**The question.** Do the pause and the resume hold on Ceph with one slow disk and one silent node, and do the promises, on real machines?
At 400 hosts one slow disk made a pause take [264 s](../preemption.md). What we built against that has met only simulated disks.
One machine cannot say: its OSDs share a disk, and its hosts a kernel.

**The cluster** is `deploy/fleet/40-hosts`, of 80 cores: the gate on a cut needs 40 hosts. Before it, `deploy/fleet/4-hosts` runs for a few minutes,
to show that the bundle starts on machines that have no registry.

## The rehearsal
Nine machines were up 43 s after the bundle had arrived. We ran `breadth --tasks 40 --samples 50 --allow-interrupted`. Halfway through the hold one storage machine of five was cut off, and another's disk capped at 4 MiB/s.
All 9,735 answers were right, 38 were interrupted, and no rollout failed. The pause of 774 sandboxes took 61 s, at that disk's pace: three packs in four had a copy there. The resume took 30 s.

## The answer
**The promises held. The pause and the resume did not,** and the calm hold was five times slower than at 74d62f3.
This is one run of 28443dda, on AMD EPYC virtual machines with Linux 7.3 and cgroup v1, whose network is a tunnel that uses their CPU. Four hosts shared each machine of 4 cores and 15.7 GiB.

We ran `breadth --seed 90417 --patience 8m --allow-interrupted`. Halfway through the hold one storage machine of twelve and one machine of hosts were cut off, until grading.
Just before the pause another storage machine's disk was capped at 20 MiB/s, each way. We lifted that 180 s into the resume, for want of time.

| | Gate | 74d62f3, calm, on other machines | This run |
|---|---|---|---|
| Answers; wrong; interrupted | | | 328,850; 0; 612 |
| Rollouts; failed | | 44,634; 0 | 44,622; 4,292 |
| Group wait p50; p99, before the cut | | 0.5; 1.0 s | **2.5; 11.4 s** (280 groups) |
| The same after it, on other hosts | 2x | | 2.9; 9.5 s (341) |
| Hosts' machines busy in the hold | | 45% | **78%** |
| From the cut until the loss was told | | | 12 s |
| Pause of 29,700, by the log | 60 s | 44; 35 s | **141 s** |
| Storm | 3 s | 3.6; 3.2 s | 7.3 s |
| Resume, by the log | 60 s | 67; 54 s | **10,700 after 180 s;** all 141 s after the cap had gone |
| Grading | | 67 s | 228 s |
| Most memory in use on a machine | | 11.4 GiB | **14.5 GiB** |
| Stored for each sandbox; over live | 1.3x | -; 1.07x | 0.40 MiB; 1.07x |

About 3,300 of the failed rollouts were on the machine that was cut off, and the rest on a host that was lost in grading. The report has one other error, whose text it did not keep. The quick `fsck` was clean.
The gate on a cut says nothing here, as the calm half was so slow. There was no calm pause or resume, so the disk's part in those times is not told from that of the busier hosts.

## SLOW-1: one slow disk
**The pause** went at that disk's pace, with the other storage machines about 17% busy. A quarter of the packs had a copy there. Writing a late save again did not get round it, and we did not count how often it tried.
Its purse has room for about two groups at a time, and an abandoned write still reaches the disk.

**The resume collapsed.** It had 5,000 running after 30 s, and gained only 2,400 in the next 85. What we saw:
- The slow disk read at its cap. In 180 s that is 3.5 GiB, where its share of the whole store was about 1.1.
- On the hosts that we sampled, every waiting read had two tries out. One S3 gateway had 188 connections that their clients had closed, and 145 open ones.
  `blob/tries.go` assumes that a read which is given up leaves the store no work, and repeats a silent one without paying a hedge. We infer that those repeats filled the disk's queue.
- Two of four busy hosts had about 50 resumes each waiting for one witness. At least two of the bucket's index shards had a copy on that disk, and a witness is tried again under the same name.
- After 150 s hosts began to refuse resumes, as they could not use the store.

To try: stop repeating a read at an endpoint that answers others meanwhile, and write a late witness under another name. None of it is built, and there is no test.

## The calm hold: cause not found
All ten machines were 73 to 82% busy, and at most 5% was stolen. etcd, the gateways and the store were under 40%. A quarter of the run's commands waited for cores, 1.9 s on average.
We did not run the older code on these machines, and processors in that pool differ by up to 2x.

Our first guess was that polling explains it: the machine that was cut off, with its sandboxes frozen, stayed 38% busy. It explains a part. A lone host with 832 idle sandboxes took 0.15 to 0.20 of a core,
and `breadth` gives a host one. Of that daemon's time, `memlimit.Watch` had 30%, the meter 23%, the governor 13%, and two readers of disk use 19%. 37% was in `cgroup.Group.read`, which opens its file by path each time.
The virtual machine's own agent took 0.15 more. While the store is slow, the meter looks at every sandbox on every tick.

## A machine's memory
Four hosts of 4 GiB overcommit such a machine, and 3.5 GiB was unreclaimable slab, with 1.6 in the size of the [shrinkers' bitmaps](../scale-kernel.md). After the resume nine machines had 3,300 sandboxes each, and three had entered direct reclaim.
On the fullest, one host missed its renewals, and started afresh without its sandboxes. **We were running `perf` there just then,** which may have tipped it. Hosts dropped a sandbox's cache 179,000 times in the run.

## The promises
On the same cluster, afterwards: `faults record --duration 235s --groups 16 --bench smoke --witness IP`. The disk was slow again for 210 s, and the storage machine cut off for 185.
Beside those we cut off two machines of hosts for 40 s each, every etcd member in turn, and a gateway.

`faults check` found **no violation in 68,104 calls,** with 28 losses and 222 interrupted commands. The eight failovers took 12.8 to 16.2 s. The load was light, and no machine lost power.
This was run as part of the work on the stream, so it is no independent check. The record was not kept: it was too large for our last fetch, which we saw only after the machines had gone.

## Then 400 hosts
Do the gates hold at full size? **No.** We ran `breadth` once on 0fe06602, on `deploy/fleet/400-hosts`, with neither SLOW-1 nor the calm hold repaired.
One machine of hosts and one of storage were cut off for 55 s in the hold. By the drivers' logs, the pause of about 325,000 took 284 s, the storm's phase 14 s, and the resume 503 s.

No answer was wrong, but 20,132 rollouts failed. Some were on the machine that was cut off. With no injected fault, at least three other hosts stopped, setups on two machines hung for eight minutes,
and hosts refused resumes because they could not use the store. We found no cause, and kept no host's log from after the hold.

## A second run
**The questions.** Do 40 hosts meet the gates now, also with a host and a storage node cut off? And do the interruptions end once each machine has a core that no host is pinned to ([eight hosts](eight-hosts.md))?
The gate on a cut needs 40 hosts, and a fault in the newest changes should show here before it costs a run on 400.

It ran 729e6c17 on `deploy/fleet/40-hosts`, as `breadth --seed 40123 --patience 8m --allow-interrupted --hold 5m`, with 33,176 sandboxes live. Halfway through the hold, one host and one storage machine of twelve were cut off for 152 s.
That build had the timers that [kept a late daemon from interrupting commands](../standstills.md), which were then taken out. We stopped it after grading, so there was no `fsck`.

**All 411,316 answers were right.** The 820 rollouts that failed were those of the host that was cut off. One command was interrupted, for the store and during the cut.

| | Gate | Measured | Half; 90% of the hosts had finished |
|---|---|---|---|
| Group wait p50; p99 before the cut (564 groups) | | 2.8; 9.3 s | |
| The same during it (521) | 2x | 2.8; 12.4 s, **met** at 1.3x | |
| Storm | 3 s | 6.7 s | 3.9; 4.5 s |
| Bytes read in it over those needed | 1.5x | 1.16x, **met** | |
| Pause | 60 s | 74 s | 39; 50 s |
| Resume | 60 s | 79 s | 60; 71 s |

The report counts the pause and the resume as infinite, because of the lost host's sandboxes. The times above are those of the phases.
The last hosts were on machines that lost 12 to 13% to the hypervisor, and needed 1.7 times the CPU time for each sandbox. In the storm the last host was given 64 forks, and in the resume 574 sandboxes where the others had 816, so both now go round a slow host. A pause cannot.
The pause wrote 190 KiB a sandbox, and the resume made 1.5 reads for each.
