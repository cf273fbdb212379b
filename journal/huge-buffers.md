# Buffers in huge pages

**The problem.** At full size the rig's own test of the disk read 2,500 MiB/s, yet reads and writes together never passed 1,150, and the pause sat at 1,030 to 1,060 with a third of the cores idle.

**A wrong guess** was that four turns for reads were too few. Direct I/O from a small C program showed that this virtual disk pays for each physically separate part of a request.
These are MiB/s, in one run of 0.35 s each on a busy machine. The small pages were touched out of order, as a reused buffer's are.

| | Small pages | Huge pages |
|---|---|---|
| Reads of 128 KiB, 4 at once; 16 | 888; 1,033 | 1,186; 1,766 |
| Reads of 1 MiB, 4 at once | 1,038 | 1,964 |
| Writes of 1 MiB, 1 at once; 3; 8 | 549; 839; 739 | 877; 374; 1,225 |

**The choice.** `pagecache.Borrow` gives out parts of slabs that ask for huge pages. It replaces three pools: the pager's, the chunk cache's and lazyfs's. The last two held 57 MiB of live heap on a host of 2.5 GiB.
The pager now reads a run of slots in one piece and copies its pages apart, where it had given the disk a part for each page. A capture's reads lose a copy in return.

An offload's four writers take turns at the disk, and then probably queue for their one file's lock. 0ddf7ad3 had them queue first. Writes were no faster in the main job, and it leaves offloads
a smaller share beside write-backs, so it was taken out after those runs.

A kernel without transparent huge pages gains nothing. **At full size the gain was small:** [the pause](short-of-the-limit.md) read about a tenth faster, with other changes beside this one.
