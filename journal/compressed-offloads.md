# Compressing offloads

## The present design
Up to 32 pages of one window are a bundle, which S2 compresses, and which has one checksum. An offload's bundles lie end to end in one write. A table names a page by its slot, and the disk maps slots to bundles, in 4 bytes a page.
So a page can move without any change to the tables. Once a file takes more than twice the size of its live pages, the live pages of its mostly dead bundles are written again, which [the first try](#the-first-try) lacked.
A reader holds no lock. If its checksum fails and the page has moved meanwhile, it reads again.

The benchmark's pages are half random, so no codec can pass 52%. These are one run each, on a busy machine.

| Pages in a bundle | 1 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|
| S2: size | 90% | 74% | 69% | 65% | 63% | 62% |
| S2's better level: size | 87% | 69% | 65% | 62% | 60% | 59% |
| MinLZ's quickest level: size | | 99% | | 91% | 68% | 64% |

S2 takes 5 to 7 µs to encode a page and 2 to decode it, and its better level 8 to 12 to encode. MinLZ's quickest takes half of S2's time at 32 pages, but a typical window has 20 from one offload.

**When.** 2a81fb29 always compressed. On the slow rig that took 11 of 675 core-seconds, where the write itself takes 1.6. At full size, on a disk of 2,500 MiB/s, S2 took 69 core-seconds where it had taken 13, on a host that is short of cores.
So a host now spends what it has to spare. It leaves pages uncompressed only while commands want three quarters of its cores and the disk keeps up. Whatever waits in [the backlog](write-behind.md) is compressed.
Going by the disk alone would save more CPU, but would use up a burst of a cloud disk before the peak that needs it.

**A bug that the new test found** before it landed: two bundles can begin in one block, and the sweep took the end of the shorter for the end of both. `TestMostlyDeadBundlesAreRewritten` read a page that had been overwritten, and its checksum failed.

## The first try
It compressed only while the disk was busy.


**The problem.** A full host is bound by its disk, and the pager moves about half of the bytes. A prototype that always compressed was a loss on a fast disk, and never freed room.

**When.** Large reads and writes already take turns. The disk is busy once some have been waiting for three tenths of the last two seconds or so, and for 15 s after, since compressing shortens the queue (`pagecache/busy.go`).
Those numbers are not tuned. A host that is short of cores also has turns held for longer, and may compress when it should not.

**How.** Each page keeps its slot, so tables and the allocator are as they were. Up to 16 pages of one window are a bundle, and a run's bundles lie end to end from its start, so it is still one write.
A slot stays used while a live bundle's bytes lie in it. A run that would shrink by less than an eighth is written raw. Checksums are of the plain pages.

| Rejected on paper | Why |
|---|---|
| Slots of 512 bytes | Their records would take 1% of all that is offloaded, in RAM. |
| Each page alone | It finds no repeats between pages, and direct I/O rounds it up to a page again. |
| A save's own records | A chunk is 16 pages in the order of a capture, which a later call changes. A pause therefore decodes and encodes again. |

`BenchmarkReturn`, with pages changed to 2,600 random bytes and zeros, and compression forced on. Three runs each, in turn, on an idle VM.

| | Written; read, MB | An offload's CPU, ms | A call after it, ms |
|---|---|---|---|
| Raw | 82; 194 | 22, 22, 18 | 59, 53, 50 |
| Compressed | **52; 155** | 22, 22, 24 | 56, 54, 58 |

Reads fall less than writes, probably as each is rounded up to whole blocks. Zeros cost less to compress than text. A cap of 160 MiB/s did not slow this one sandbox, and did not make the disk count as busy.
**The main job was not run on this change,** so its gain there, and how often it is on, are not known.

### Taken out
It is commit 6523d610, and 53747707 took it out. `TestOffloadsReuseTheirDisk` failed in CI, with 77 MB of disk for 37 MB of pages where twice is the bound.
A bundle keeps its slots until its last page has been rewritten, and those count as used when the file decides whether to shrink. Counting them as free would mend that test,
but not the bound: one live page can keep fourteen slots. Another try has to rewrite the live pages of bundles that are mostly dead.
