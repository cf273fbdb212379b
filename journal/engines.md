# Engines: Ceph behind plain S3, and etcd

## Problem
A snapshot must survive any one storage node, and a sandbox must run in one place. We write neither consensus nor
replication, so we measured what is there. The prototypes are in e86b9c4. One Debian 12 VM, servers and client on 10
cores, one disk, loopback; single short runs, reads warm. Not tested: real power loss, partitions, full disks.

## The store
Three copies, two gateways.

| | SeaweedFS 4.53 | Ceph 16.2.15 |
|---|---|---|
| PUT 256 KB, 1 client, p50/p99 ms | 12.5/14.2 | 8.1/12.7 |
| PUT 256 KB, 32 clients | 692/s | 1,037/s |
| PUT 16 MB, 8 clients | 286 MB/s | 480 MB/s |
| GET 64 KB, 1 client, p50/p99 ms | 2.9/6.8 | 2.3/2.8 |
| GET 64 KB, 32 clients | 5,591/s | 4,910/s |
| GET 1 MB, 1 client, p50/p99 ms | 5.2/6.6 | 4.8/13.2 |
| Storage node killed | no errors, max 30 ms | no errors, max 1.2 s |
| Storage node frozen | 73% of PUTs hang during 77 s | 27 s; 6 to 7.5 s tuned |
| Leader frozen | writes stall for all 98 s | max 40 ms |
| Gateway frozen | the other hangs too (1.03 s with a filer group each) | 1.03 s, the client's timeout |
| Acknowledged objects lost | 0 of 6,281 | 0 of 5,221 |

**Ceph.** A dead machine sends no reset, so it looks frozen rather than killed, and SeaweedFS's timeouts for that are
compiled in. It also has fsync off by default, and its repair does not sync. The interface stays plain S3, with no
conditional writes; `deploy/ceph.sh` has the tuning.

What follows for us: a request costs as much as about 1 MB does, so chunks go in packs and reads are merged up to 1 MiB.
Packs are cut at 4 MiB, since the tails of larger objects wait for Ceph's own collection.

## The S3 client
Timeouts alone, or a second try elsewhere once the first is late (4 times the recent mean, and at least 30 ms for a read and
200 ms otherwise)? Both pass over an endpoint that failed. `BenchmarkCeph` in `internal/blob` at 418ca80: three runs of
200 puts of 700 KiB and gets of 64 KiB, one mode after another, on a machine whose load rose from 10 to 33. The medians follow
the load; look at the worst.

| | Get p50, ms | Worst get | Put p50 | Worst put |
|---|---|---|---|---|
| Healthy | 3.7, 4.1, 7.9 | 7, 22, 157 | 16, 20, 40 | 31, 88, 385 |
| A gateway frozen, timeouts only | 5.4, 3.8, 3.7 | 2,047, 2,014, 2,012 | 31, 18, 18 | 135, 80, 108 |
| A gateway frozen, hedged (kept) | 7.2, 8.3, 7.6 | 50, 42, 53 | 36, 41, 37 | 243, 527, 238 |

Whichever call meets the silent gateway first pays, which without hedging was a get each time. Puts are hedged too, as a
name only ever has one content. Ten successes earn one hedge, so a store that is slow for all gets little extra load.
Hedging cannot help with a frozen storage node, which every gateway waits for: the conformance suite took 8.7 s with one, and 3.0 s without.

## etcd 3.7.4
Three members, 400 clients, guarded transactions.

| Puts in a transaction | Records/s | p50/p99 ms |
|---|---|---|
| 1 | 15,325 | 23/67 |
| 16 | 66,168 | 91/204 |
| 100 | 85,080 | 416/688 |

So forks and saves are batched. 300,000 records of 300 B loaded in 3.3 s and took 118 MB; after 1.07 million updates, 534 MB,
so history must be compacted. Killing the leader stalled it for 1.0 to 2.3 s.

**Wrong guess: that a lease could say a host is dead.** With the leader frozen for 18 s, 361 of 1,000 healthy leases were
lost. With one-shot renewals none was lost during the freeze, but 484 and 500 vanished within seconds of the thaw, in two runs
of two. So hosts are fenced by compare-and-swap and a wait, and no lease is used for that.
