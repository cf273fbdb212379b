# What the pager costs, and what was taken out of it

## Problem
With the pager, [every probe got slower](runs/first-full-size-run.md), and a full host is short of cores after the resume. We ran each of the benchmark's probes
alone under `perf`, traced every read of a cold resume, and profiled the job at a quarter of its size.

## Three mistakes
- **Every snapshot of a restored process stored all that it had ever written.** Whether the pager's record of saved pages could be trusted hung on a flag of
  the *other* tracker, the one for memory that is not paged, and that was made anew at each capture. The probe's "small" snapshot stored 17 MB at the median and 40 at
  worst. The answers were right, and no test looked at a third snapshot's size (`TestCapturesStoreOnlyWhatIsNew`).
- **A lone resume or wake loaded its whole base**, which was meant for a family that comes back together: 128 MiB, and 370 ms of CPU, for each cold resume. Now only a batch does.
- **Pages that were mapped already were asked for again**, and the kernel refuses those one system call at a time. A bitmap now remembers them.

## Designs
`BenchmarkTurns` is one resumed rollout that is offloaded after each call. Its figures are the daemon's CPU in ms, from two alternating runs on a busy machine, so they only rank the designs.

| | Evidence | |
|---|---|---|
| **Deltas are saved as deltas.** A capture used to turn each back into a page. Now the blob has the base's page, and the deltas are one more small blob. | A small snapshot stores 2.7 MB, then 2.3. In the job the disk reads 45 GB, then 35, and writes 29, then 22; reading blobs takes 32 core-seconds, then 20. | Kept |
| **Huge pages for dense windows of a base.** Mapping, scanning, `smaps` and unmapping each miss the cache on the kernel's record of every page, and those of a huge page lie together. The daemon also compares against them in place. | 525, 515, then 395, 394 | Kept |
| **Batches.** Scattered pages are offloaded 512 at a time, and not a window at a time. One scan of a blob does not start from the root for each run. | 407, 383, then 339, 324 | Kept |
| **An offload leaves the base mapped**, and discards only private pages. To spare an event for each run, it unregistered the memory meanwhile. | 539, 484, then 525, 515. In the job, see below. | **Taken out** |
| Moving a resumed sandbox's own pages to the pager's disk at its first offload | Storing a page costs about what decoding it again does, and it is read again about once. | Not built |
| Bringing back only the private pages that a call touches | A lone fault costs as much as about 17 swept pages, and a typical call touches a tenth of them. | Not built |

**Leaving the base mapped was the wrong guess.** Mapping it again was the largest item in the profile, and it did fall, from 9.0 core-seconds to 4.7. But unregistering
walks every page too (3.3), and thousands of small discards cost more than one large one (2.8). In two pairs of the job the machine used 653 and 632 core-seconds with it, and 632 and 587
without. It also needed a moment in which memory was not served. It is in 47ef54f ("pager, process: deltas are saved as deltas, and an offload leaves the base mapped").

**Huge pages have a price where the kernel's DAMON monitor runs**, as it does on our VMs. It looks at every mapping of each page that it samples, and its one thread went from 5 core-seconds
a run to 17 to 19 (37 to 40 with the base left mapped). Clearing fresh huge pages took another 7.5, probably since the VM gives free ones back to its host.
In [the job](#results) **the two nodes disagree**: without huge pages one used 7 to 9% less CPU, in one run, and the other 5 to 12% more, in two. We kept them since the monitor cannot take more than one
core, while the gain should grow with the host. That has not been shown at full size. To try it, have `isDense` return false.

Deltas are bounded for a sandbox as a whole: 1 MiB in a capture, and a sixteenth of its limit in the daemon. Processes that share pages since a fork each get deltas of their own, so
a bound for each process would have let one sandbox fill the daemon (`TestDeltasOfManyProcessesAreBounded`).

## The stop
A capture now stops a process only to find and copy what it wrote. The lists of its pages are made after the thaw. The scan asks which pages are unprotected, which needs no look at a
page, and only of those whether they are private. [Small saves](small-saves.md#an-old-heaps-tree) has the rest of a snapshot's time.

For a heap that has had 100 snapshots, a stop of 11 to 13 ms went: freezing 1.5, `smaps` 3 to 5.5, other state 1.3, the scan 1.2, comparing 2, copying 0.7. **The bar of 10 ms at p99 is missed.** Only `smaps`
shows a mapping's flags, and it walks every page ([what else was tried](stopping.md)). Scanning while it is read would save about 2 ms on an idle host, and no CPU. Not built.

## A cold resume
With 3 ms added to each read of the store, a trace showed some fifteen reads in a row before the program ran. Most were the nodes above the sandbox's few scattered pages, one after another.

- Nodes are now loaded a level at a time. That leaves the manifest, and then two or three rounds.
- Scattered pages in the middle of a large area are no longer loaded at once.
- Random reads had piled up in the working set, as two that fell near each other passed for a pattern. It now takes four chunks.

What is left is the answer's own reads, which nobody can guess: four pages and a file, five or six in a row. A record that holds state, index and working set together would save the two
or three rounds, and store about 1 MB again at each pause. Not built.

## Results
*Before* is 31a7e53, and *after* is that with only these changes. Nodes of 8 cores, whose speed drifts by a half, with a directory as the store. No answer was wrong.

Each probe alone: three alternating runs of 100 samples, p50/p99 in ms. CPU is the whole machine's for one sample, with its preparation.

| | Before | After | CPU before | CPU after |
|---|---|---|---|---|
| Snapshot, stopped | 24/67, 19/53, 19/52 | 9.9/16, 8.9/14, 9.0/14 | | |
| Snapshot, acknowledged | 92/175, 81/214, 83/171 | 35/54, 32/48, 31/40 | 268, 251, 244 | 98, 77, 74 |
| Resume, parked | 26/34, 21/34, 24/37 | 23/36, 18/32, 17/21 | 71, 56, 67 | 60, 45, 42 |
| Resume, cold | 59/75, 68/97, 62/89 | 47/69, 27/34, 38/46 | 494, 549, 519 | 162, 100, 140 |
| Fork 16 (25 samples) | 73/110, 93/113, 91/109 | 89/111, 64/82, 74/93 | 442, 536, 540 | 508, 360, 430 |
| An idle fork, MiB | 1.41, 1.48, 1.34 | 1.41, 1.56, 1.41 | | |

The job at a quarter of its size, with 40 samples of each probe. Each was cut off once all were graded, so the final audit did not run. Probes are p50 in ms.

| Node, in the order of the runs | | Group wait p50; worst, s | Machine's CPU, s | Disk read; written, GB | Stopped | Acknowledged | Parked | Cold |
|---|---|---|---|---|---|---|---|---|
| A | The three mistakes mended | 3.7; 4.1 | 659 | 45; 29 | 34 | 108 | 106 | 97 |
| | Before | 12.0; 15.5 | 762 | 50; 36 | 68 | 237 | 150 | 135 |
| | The three mistakes mended | 3.7; 5.0 | 666 | 45; 29 | 33 | 116 | 115 | 112 |
| | After | 5.3; 6.6 | 636 | 34; 22 | 24 | 86 | 69 | 93 |
| | Before | 4.9; 6.1 | 711 | 50; 35 | 65 | 221 | 114 | 146 |
| | After | 3.8; 5.7 | 631 | 34; 22 | 25 | 80 | 83 | 184 |
| | After, without huge pages | 3.3; 4.3 | 590 | 35; 22 | 26 | 73 | 78 | 128 |
| | After | 4.2; 6.0 | 646 | 35; 22 | 24 | 84 | 88 | 182 |
| B, another seed | After | 3.7; 4.1 | 648 | 36; 22 | 21 | 79 | 80 | 47 |
| | Before | not done in 300 s | 774 | 50; 35 | | | | |
| | After, without huge pages | not done in 300 s | 717 | 36; 23 | | | | |
| | After | 3.5; 4.4 | 684 | 35; 22 | 30 | 93 | 100 | 171 |
| | After, without huge pages | not done in 300 s | 765 | 35; 23 | | | | |

CPU fell by 11 to 16% between neighbouring runs, and the disk's traffic by a third. In node B's first pair the two daemons took 339 core-seconds, and then 215. Group wait at this size depends
too much on the node's speed to show a gain, and so does the cold probe. **Under load every bar on latency is still missed**, and we take waiting for a core to be why. Nothing here was run on Ceph or at full size.
