# Stores and etcd as clouds offer them

## The problem
The client had met only Ceph, and an etcd with our own keys. Read against the vendors' documents, and run behind a proxy with S3's limits, it was refused 3.5 times for each answer,
read every pack back under SSE-KMS, signed for the wrong region, could not list S3 Express, and let a bucket with versions grow for ever. Nothing here has run on a cloud.

## The throttle
Refusals for each answer, in simulated time (`blob/throttle_test.go`): 64 readers a host, 640 reads each host, 30 ms away. The burst at the start is included.

| | 14 a second | 300 a second | 20 hosts, 280 a second |
|---|---|---|---|
| Each call backs off alone | 7.2 | | |
| A rate that rises with every answer | 0.48 | 0.96, at 0.80 of the store's rate | |
| It rises once a round trip | 0.47 to 0.50 | 0.24 | 0.51 |
| And starts at 200 a second, not 500 (chosen; ten runs) | 0.39 to 0.41 | 0.21 to 0.27 | 0.43 to 0.45 |

The chosen one uses at least 0.98 of the store's rate. Rising with every answer overshot, as nine answers come for each chance to cut. The rise grows with each good round trip because
an outage can look like throttling: 1,000 waiting reads end 1.8 s after one, and 2.0 s without a throttle. A bound on concurrency was not tried, as one request at a time is already 33 a second.
A plain 503 is a proxy without a backend, and throttles nothing. Witnesses' names still count up, which Google's store cannot spread.

## The rest
- **Checksums** are sent only once a write has had to be read back, so a store that works today sees no new header. 20 writes under MinIO's SSE-KMS take 21 requests; each was read back before.
- **Versions** are purged by a listing, and not with each deletion: hedged writes leave versions of live packs too. A day's delay keeps what versions are for.
- **A batch of deletions** is believed only for the names in its answer. The rest go singly, which also serves stores without batches.
- **etcd's refusal of a login is an outage,** except at the start. etcd calls some of those `InvalidArgument`, which would have reached callers as their own mistake.
  Rights are checked by a transaction's branch that is not taken, which costs nothing however many keys there are.
- A janitor's first try at a task came before it knew that it was first, so a missing right showed only after a minute. Chores now wait for that.
