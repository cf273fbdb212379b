# Cold starts: a missed gate

## Problem
A cold resume must answer in 50 ms at p99. Tracing every store read and FUSE request of one (92 ms, at 7a7df80) showed:

| ms | |
|---|---|
| 7 | three trips to etcd: the gateway's read, the host's read, the claim |
| 4 | the manifest |
| 25 | mounting and restoring, which waited for five levels of nodes in turn, and then for data |
| 33 | about 240 FUSE reads, one after another, of chunks that were on the host by then |
| 13 | the four random heap pages, one read of the store each |
| 8 | the random file: its directory, then its bytes |

A cold fork of a parent that had never been restored took 246 ms: it has no working set, so each fault waited for the store.

The rig is two 8-core VMs on Linux 7.3: hosts, gateway and client on one; three etcd members and Ceph with three copies on the
other. They are joined by a tunnel, and the smallest read of Ceph takes 2 to 3.5 ms. The task is `weight`'s, with nothing else running.

## What we tried
Single runs of 15 samples, p50 in ms. *First* is a sandbox's first pause after it has dirtied 256 pages; *again* is one that has
been paused and resumed cold many times, as the benchmark's probe is.

| | Again | First | Cold fork of 16 |
|---|---|---|---|
| Recorded misses, fetched into the chunk cache (0bbf4df) | 92 | 89 | 246 |
| Those also read into the page cache at once; a second miss in 512 KiB fetches all of it; the image's layer survives eviction | 67 | 107 | 161 |
| And a guess (kept, 04210db) | 58 | 55 | 92 |

**Recording is not enough.** A sandbox on a warm host misses nothing that matters, and records only its random reads. One that was never
restored records nothing. Fetching around repeated misses still left some 25 reads in a row, for 1 MB in all.

**The guess** needs no history. A runtime's own objects lie in small areas or at the ends of large ones, and compress well; bulk data
does not. So a start fetches each 256 KiB within 4 MiB of an area's end that is stored in a third of its size, up to 2 MiB. For Python
that is four reads. A program that this does not suit wastes those 2 MiB at most for each blob, and still has its recorded misses.

Smaller steps: the manifest is fetched while the claim commits; lazyfs fetches the hinted files itself, since both processes were
reading the same 250 KB of nodes; searched directories are hinted; a lone miss in the middle of something large is not; and a resume
copies a few changed pages into anonymous patches, so that the pages beneath are not fetched only to be overwritten.

## Result
7a7df80 against a43ca2e, which has others' changes too. Alternately, 20 samples each, p50 / worst. The machines were shared with a
200-machine run, and everything was about 1.4 times slower than above.

| | Old | New |
|---|---|---|
| Again | 130/177, 142/174, 129/161 | 92/127, 82/132, 81/142 |
| First | 132/156, 126/147, 120/136 | 94/114, 86/100, 82/103 |
| Cold fork of 16 | 355/402, 365/389, 336/375 | 154/185, 135/186, 136/150 |
| Resident | 12/14, 13/15, 13/14 | 12/21, 12/21, 12/13 |
| Parked | 18/21, 22/26, 20/24 | 20/24, 20/21, 18/20 |
| Warm fork of 16 | 58/65, 76/92, 65/75 | 71/85, 64/75, 60/66 |

**The gate is missed**, even at p50 on a quiet rig. One resume of 61 ms went: etcd 8, the rest of the manifest 2, two levels of nodes 9,
the working set 7, restoring 4, the command 6, the heap pages 16, the file 8. The last two are six reads in a row that the benchmark
makes unguessable; only fetching the whole heap (85 MB) would hide them. With etcd and the manifest they are 35 ms here before anything
of ours runs. Not built: locations in the hints, which would save the 9 ms of nodes but must be redone by each compaction; copying the
working set into each pause's pack, which stores it again every time; and handing the gateway's record to the host (2 ms).

Warm forks have no one cost. `perf` put a child's whole life at roughly 20 ms of CPU, with nothing of ours above a twentieth of that
but the daemon's making and discarding of disks and its restore.

## Under load
The profiles are meant for more than 8 cores, and there little of the gain survives. `bench smoke`, alternately, 10 to 15 samples, p50 in ms:

| | Old | New |
|---|---|---|
| Cold | 116, 124, 133 | 133, 101, 106 |
| Parked | 48, 49, 46 | 66, 24, 84 |
| Resident | 27, 26, 22 | 25, 20, 23 |
| Fork of 16 | 261, 243, 401 | 140, 284, 225 |
| Snapshot acknowledged (and its worst) | 91 (195), 102 (197), 97 (205) | 102 (316), 94 (301), 99 (304) |

The worst snapshot is half as slow again in all three, and we have not found why. `bench weight --tasks 6`, with 100 samples, gave p50 / p99 of
24/78 resident, 70/182 parked, 144/414 cold, 174/518 for a fork, 184/349 for a snapshot and 19/98 stopped. An idle fork took 1.98 MiB, and 1.84 in an
earlier run.

`bench chain` met its gate twice: depths 200 and 1,000 took 1.06 and 1.11 times as long as flat snapshots (15 samples, at 04210db), and 1.17 and 1.09 (30,
at a43ca2e). In both runs most series had a worst resume of 0.4 to 1.1 s, which we did not trace.

## Wrong guess
Our first "new" figure was 51 ms, and too good: the trace had no reads of the heap. Warming a file gives it a second name, and that kept
its pages through an eviction. Evict now drops that name too. It also used to drop every closed attachment, so the cold probe chilled all
the parked sandboxes beside it; now it drops the memory that reaches the chosen packs or equals the snapshot's, and idle trees but for the image's.

## Sparse heaps and files stay slow
A hole costs a FUSE request and a page of cache like any data. With 50,000 scattered pages in a 2 GiB heap and as many in a 10 GiB file
(one run, load average 110 to 140): a cold child read the heap in 8 s and 34,000 requests, and the file in 13 s and 57,000. Its first
write to the file took 29 s and 127,000 requests, since overlayfs copies it extent by extent, and the next snapshot took 29 s. The zeros
then no longer fitted a 3 GiB host, and a sibling read 83,000 pieces again. We stopped warming scraps, which helped no reader, and fixed nothing else.
