# A pause compresses its memory once, and keeps it off the disk

## Problem
A pause took 12 to 15 core-seconds for each changed GiB. Reading, hashing and compressing it take 3.1: 0.26, 0.34 and 2.5, of which a quarter is the check that a record decompresses.
On the rig with 6 tasks, the daemon spent 22.4 s around a pause of 124 sandboxes, which stored 1.4 GiB. Memory went raw into scratch files, and was read back, hashed again, compressed, cloned, and copied into a zeroed pack.

## Options
| | Why not |
|---|---|
| Capture straight into the upload | The processes end before the commit. If the pause then fails, as in an outage of the store, their memory is nowhere that the host can read. The trial restore, leaving out what the last save has, and writing a late save again would each need a second way. Not built. |
| Keep the processes frozen until the commit | A full host gets no memory back meanwhile. Not built. |
| Let chunks point at the pager's slots | They must be read once for their hashes and again for the store. Not built. |
| **Staged packs** | Chosen |

A staged pack is a scratch pack in the daemon's memory, whose leaves are already the store's records (`pack/staging.go`). The capture compresses each chunk just after hashing it, and the upload only copies.
All else reads it as scratch. One that is still held after 5 s is written to the disk with the same offsets, and stays in memory until the disk has taken it. When memory is short, a capture writes files as before.
Its blocks lie outside Go's heap and are used again.

It has two costs. A chunk that the upload then finds in the last save was compressed for nothing. So is one that reached the disk before its upload.

Files still go through scratch, since lazyfs is another process and reads them for the trial.

## Large packs
S3 limits requests, and 7 TiB in packs of 4 MiB are 1.8 million. So a pause of several sandboxes makes packs of 16 MiB after its first 32 MiB, four in flight, and does not cache them.
It does so only while the store takes 8 MiB a second for each put, so on a slow link sandboxes are still [saved one after another](slow-pauses.md).
Ceph frees the tails of such objects only at its own next collection: after a minute in `deploy/ceph.sh`, and after two hours by default.

## What it gained
**The bar was 4 core-seconds a GiB, and it is missed.** `BenchmarkPause` in test/cost pauses 96 resident rollouts of 24 MiB each, into a directory. It counts all that its cores spend, so also the trials,
the teardown and the store's own writes. These are three alternating runs on 16 idle cores of an AMD EPYC under KVM:

| | Before | After |
|---|---|---|
| Core-seconds a changed GiB | 17.8, 16.1, 15.7 | 13.1, 13.2, 13.0 |
| Seconds | 3.66, 3.39, 3.25 | 2.77, 2.76, 2.78 |

On the rig with 6 tasks, where most pages are offloaded, the services' CPU for the pause fell from 27.5 to 16.5 s, and its time from 8.0 to 3.4. That is one run of each on a shared machine, and the first was the busier.
The pause read and wrote as many bytes as before, so **we were wrong to expect less traffic:** its scratch had seldom reached the disk. Full size, Ceph and a slow disk were not run.

The steps were not timed alone. The rig's two profiles of the daemon divide the gain so, in seconds:

| | Before | After |
|---|---|---|
| Writing, reading, checking and removing scratch, or staging | 3.2 | 0.7 |
| Copying records into packs | 1.0 | 0.35 |
| Go's collector | 1.1 | 0.5 |
| Caching the packs | 0.45 | 0.2 |
| Compressing, with its check | 3.1 | 2.8 |
| All | 22.4 | 13.9 |

The benchmark's 13 has not been profiled. In the rig, what is left beside compression is mostly for each sandbox and not for each byte: unmounting its disk and its trial's, freezing its cgroup to kill it, and reading a copied data file again.
A task's first snapshot is as it was, and most of its cost is compression.
