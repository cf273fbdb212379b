# Where the fleet's time goes

**The question.** At 400 hosts, how far is each phase of `breadth` from the hardware's limit, do the machines compute, send, write or wait, and why are the last hosts last?
And why did hosts stop, and 20,132 rollouts fail, in [the last run](forty-hosts.md#then-400-hosts)? No host has stopped on [the slice](../slice.md), which has two hosts,
no network and a model for a store. No smaller cluster has the load of 400 hosts on one etcd and one Ceph, nor a slowest machine of 100.

**The method** is in [deploy/fleet](../../deploy/fleet/README.md). Each host is now pinned to one core, as the profile says; earlier runs let four hosts share four.
The machines are virtual, with AMD EPYC processors, and their network is a tunnel that uses their own cores. A hypervisor stole 9% of the hosts' time and 17% of the store's, and up to 67% on single machines.

## 400 hosts: the store's index stopped the run
This was 16a5dea9 on `deploy/fleet/400-hosts`, with no fault injected. **It never got past the ramp.** It met two failures that no smaller test had shown.

### An idle cluster kept the store from working
With no sandbox at all, the base image could not be imported in two minutes. Each host had been given all 72 of Ceph's gateways, as in earlier runs.
Since then `blob/agreement.go` has come to write an object at every endpoint and read it at every other, to find one that leads to a replica.
That is 400 × 72 × 71, or 2.0 million reads a round, with a deadline of one second. No round could finish, so each began again after 5 s.

Gateways answered `SlowDown`, and held up to 9,800 connections each. The bucket gained 136,000 empty objects in four minutes. Ceph still did not answer a minute after the hosts had been restarted with four endpoints each, until we restarted its gateways too.
`deploy/forkyard.sh` now gives each role four endpoints, and the run below had that.

### The ramp collapsed
We stopped it after five minutes. No answer was wrong, no rollout had yet failed and no host had stopped, but 25,651 commands had been interrupted. The percentages are of the hosts' cores.

| Minute | Live at its end; due | Sandboxes, % | Forkyard | Kernel | Sending | Disk | Stolen | **Waiting for the store** | Other waits | No request | GiB saved |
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
   From then on the store read its own metadata 50,000 times a second, on three OSDs, beside 1,400 reads of data. We infer that gateways had turned their caches off.
4. **Witnesses timed out after two minutes.** Hosts then handed starts back, and refused sandboxes because they could not use the store. Hosts also failed 83 times to extend their terms there.

The last run's hung setups and refused resumes had the same messages, and probably this cause. If a late renewal meets such a store, a host is fenced and loses its sandboxes, which would explain the hosts that stopped. **That was not shown:** none stopped here.

**Our wrong guesses.** We sized the store by bytes and by reads, and never counted writes to its index. We also expected the hosts' memory to give out first; at least 10.8 GiB of each machine was free.

`deploy/ceph.sh` now gives the index two shards for each OSD, and lifts the limit on messages.
