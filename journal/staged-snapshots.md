# A rollout's snapshot and fork

## Problem
At full size (16a5dea9) the 16 slowest rollouts lost 0.8 s to snapshots and 0.5 s to forks, of 8.0 s. We traced each such call on the host rig with a fast disk: a branch's snapshot took 85 to 320 ms, and its fork 60.
**Its children lost more in the queue for their first command,** where a new sandbox went last. [That is cured elsewhere](who-gives-way.md). We did not trace a slow disk.

`BenchmarkBranch` has the rest, on four cores of a busy VM. These are medians of five in ms, at 16a5dea9, for a parent that had been offloaded.

| Changed | Snapshot | Its CPU | Fork of two, until answered | A child's first turn |
|---|---|---|---|---|
| 8 MiB | 78 | 130 | 45 | 47 |
| 64 MiB | 301 | 1,057 | 75 | 111 |
| 112 MiB | 620 | 2,292 | 82 | 375 |

The snapshot wrote its memory raw into scratch files, read that back, and hashed it again. On a full host those files are written out and dropped after half a second, so a slow snapshot then read them from the disk.

## Options
| | Outcome |
|---|---|
| **Staged packs,** as in [a pause](one-pass-pause.md), for the memory that is hashed after the sandbox runs again | Kept. They reach the disk 5 s later, compressed, if the next capture still builds on them. |
| Staged packs for all of it | Not built. Beyond 32 MiB of resident pages the sandbox stays stopped while they are stored, and compressing would lengthen that. |
| Children read the parent's offloaded pages | Not built. The upload leaves its packs in the host's cache, so they already read compressed pages from the same disk. It would save one write, and tie a child's life to its parent's file. |
| The next capture builds on the stored packs, so that scratch is dropped | Not built. Compaction may delete those packs while the sandbox runs. |
| An offloaded bundle becomes the store's record as it is | Not built. Encoding and checking take 18% of a pause's CPU outside the store, but a bundle has twice the pages that a chunk may, and real heaps are stored with another codec. |

## Result
In one calm full-size run of 0c206651 the 16 slowest lost 97 ms to snapshots and 270 to forks. A probe's snapshot was acknowledged in 287 ms at p99, against 1,362.
That build also has clones, compressed offloads and fewer trials. Staging by itself took the benchmark's snapshot of 64 MiB from 420 to 284 ms. That is one pair of runs beside other work, and not the three that a result needs.
