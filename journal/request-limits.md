# A cloud's limits on requests

**Problem.** A new bucket of Google's takes about 1,000 writes and 5,000 reads a second, and one change a second to a name. A partition of S3 takes 3,500 and 5,500.
By the code's intervals, 400 hosts would have read one key 2,000 times a second, and could not slow down below 4,000 writes a second. Then a run on 400 real hosts wedged Ceph twice, before any pause.

| Cause | Change |
|---|---|
| Every host compared each of 72 endpoints with every other, which is 2 million reads. No round ended within its second, so all were repeated every 5 s, even on an idle cluster. | Beyond four endpoints, only the first to be used is compared with all. Each further one is compared when it is first used, with two that have agreed. A round rests longer for each endpoint that was silent. |
| Every listing reads all shards of Ceph's index, and the guard listed `mark/` whenever a read failed or a witness had been replaced. | It lists only after the store has said that the object is missing, and etcd that it is still the latest. A refused read takes its turn again. |
| Every save of every host read the one mark. | It reads the latest witness, which changes with every save of the fleet. A host reads a mark about once ([OU-16](bugs/saves-at-a-wrong-endpoint.md)). |
| Each host with sandboxes read the key `probe` every second. | Probes ask for random names. |
| Each witness was deleted at once, by itself. | A host deletes ten seconds' witnesses in one request, ten seconds later. |
| A write probe ran every 10 s. | It is left out after any good write. On Google's store and on R2, its deletion and any hedge of a write wait a second. |
| A resumed batch read its packs in pieces, as lazyfs cannot see the daemon's reads. | The batch waits until its packs are on the disk. That took a resume from 2.6 reads a sandbox to 0.6. |
| The throttle's floor was 10 tries a second for each host. | It is also at most a host's share of 600, and its start a share of 4,000. |

**Leaving all witnesses to the janitor was tried on paper.** It saves no deletion. And while collection is held or locked, `mark/` would grow without bound, and every host lists that when it starts.

**A wrong guess.** A lone snapshot had gone from 3.4 requests to 6.9, and we blamed the design of the guard. Much of that was our in-memory bucket, which answered a read of an empty object with 200 and no ETag, where S3 answers 416.
The guard did not believe such a reply, and listed `mark/`. The comparisons of endpoints never ended there either.

## In simulated time
`TestAPreemptionKeepsToACloudsLimits -whole-preemption` has every host make a preemption's requests through the real throttle, with no work between them. The store is 30 ms away, and its limits never grow.
A host has 750 light sandboxes. Each of 24 groups makes 4 writes and 4 reads in the pause, and each of 47 batches 2 writes and 10 reads in the resume. One run each:

| Hosts, store | Pause, s; what the limits need | Resume, s; what the limits need | Refusals for each answer |
|---|---|---|---|
| 400, S3 | 15; 11 | 39; 34 | 0.07 to 0.09 |
| 400, Google | 41; 38 | 45; 38 | 0.10 to 0.13 |
| 1,000, S3 | 39; 27 | 96; 85 | 0.07 to 0.10 |
| 1,000, Google | 106; 96 | 113; 94 | 0.11 to 0.13 |

With the old floor, an eighth of that pause drew 0.4 to 2.7 refusals for each answer, and with the new one 0.1 to 0.3. **The old floor was quicker in this model,** 13 s against 20 at 1,000 hosts on Google's limits, because a refusal costs the model nothing.

A floor of 300 alone left some hosts slow for good, and the pause of 1,000 on S3 took 70 s. Cuts and raises were both proportional, so nothing pulled the hosts' rates together. A small additive step took it to 48, and a floor of 600 to 39.

**What stands in the way.** 400 hosts fit both stores. 1,000 do not fit one partition or a new bucket within 60 s, and no pacing changes that. They need a bucket that has been warmed up, or fewer requests: half the writes are witnesses and their deletions.
A heavy pause of 3.7 TiB is 240,000 packs of 16 MiB, which takes 70 s and 240 s by the limits alone. Nothing here ran on a cloud.
