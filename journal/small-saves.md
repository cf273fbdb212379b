# Small saves

## Problem
A snapshot after 256 scattered writes must be acknowledged in 50 ms. On the rig of [cold-start.md](cold-start.md) it took 52: capture 11
(stopped for 4.4), choosing and compressing 11, one put 25, etcd 3. It stores 2.1 MB, twice what we had reckoned: the benchmark's
buffer does not start on a page, so each write dirties two.

## Options
Single runs of 15 samples on the quiet rig, p50 in ms.

| | Acknowledged | A put |
|---|---|---|
| One pack | 52 | 25 |
| Up to four packs, each put while the next is compressed (0e3cb8f) | 44 to 47 | 16 |
| And the nodes in a fifth, written and read in parallel (kept, 04210db) | 37 | 14 |

Only a snapshot of 1 to 4 MiB is cut so; pauses and larger saves keep full packs. The price is four more objects for each such snapshot,
until compaction.

7a7df80 against a43ca2e, alternately, 20 samples each, p50 / worst, while the machines were shared:

| | Old | New |
|---|---|---|
| Acknowledged | 72/87, 77/94, 70/84 | 56/91, 55/101, 54/91 |
| Stopped | 6.4/9.6, 7.5/11.4, 7.1/8.8 | 7.9/10.0, 7.1/9.3, 7.2/9.0 |

So the gate is met on the quiet rig and missed on the busy one. The worst is no better: it is a fork's first snapshot, of 3.8 MB.
Beside `smoke` on the same 8 cores the median did not improve and the worst got worse ([figures](cold-start.md#under-load)).

## An unchanged sandbox
Its snapshot stores 5 to 15 KB: the manifest, and the kernel state, whose clocks have moved. Of memory and files it stores nothing, but for
the page in which the kernel tells a thread its processor, if that has changed. Areas too small to track used to be stored again when they
shared a chunk with a neighbour; they are now compared (52a300a).

## A parked sandbox stored its heap twice
Now and then the end-to-end test saw a 1 MiB change store 24 to 212 MB. A snapshot had two blobs with the same pages: one that was saved
already, and one made from its unsaved copy, as a wake leaves them. The rewriter found the first by its hash and never looked beneath it, so
it did not find what the second shared. It now does, for a blob that may be such a base (a43ca2e). In the unit test, 256 KiB of changes stored 8.7 MB before.

## Memory stored twice after a park
A save looks for saved copies of chunks only below those nodes of the last saved root that the new root lacks. A process
that has been parked has two blobs, one made from the other, and a node that the older still has hid chunks that the newer
needed: 1 MiB of change stored 3.4 to 53 MB. The first fix looked only at whole blobs, and 2 of 4 tries still stored too
much (3.4 and 5.4 MiB), depending on where the kernel had put the heap. Now no unsaved node of such blobs hides anything,
and 12 of 12 stay under 3 MiB (`TestParkingCostsNoStorage`).

## An old heap's tree
256 scattered writes touch each of a heap's 32 lists of extents, and after 100 snapshots each list has hundreds. Decoding, encoding and rewriting them was about 50 ms of a snapshot's 127 of CPU.

| Option | |
|---|---|
| Lists that span less than 4 MiB | Every file gets more nodes, and 256 writes still rewrite 256 lists. Not built. |
| Gathering every small save into chunks of 32 KiB | A third of the links, as many extents, and up to 2.7 times the storage for a heap that is overwritten at random. Not built. |
| A second blob of recent pages, in the process's state | The pager would need a third source, and files would gain nothing. Not built. |
| **The branch above buffers small changes** (kept) | As in a buffered B-tree. It keeps up to 2,048 pages, and then writes the lists with the most. |

Such a save now rewrites fewer than 4 lists of the 32 (`TestScatteredWritesRewriteFewLists`). Over 160 snapshots, in one run each, it stored 1.6 MB where it had 2.3, and rewriting and putting took 10 ms where it had 25.
Only lists of 256 extents or more are buffered for, so other blobs keep their hashes. The price is up to 8 MiB of overwritten data that stays reachable in each 2 GiB of a blob, and a new kind of node.
