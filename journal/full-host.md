# A full host: not solved

## Problem
`weight` wants more than its 16 GiB. At the peak rollouts hold 7 to 10 GB of pages that they have dirtied, the host's own processes 1 to 3 GB, and
the kernel up to 1.5 GB. That leaves 4 to 6 GB of page cache for 47 heaps, repositories and data files, which come to 8.3 GiB. Every task's heap
is needed all the time, because a write to a scattered page first reads the page beneath it.

The [baseline](baseline.md) collapsed there. Commands evicted each other's pages, so each took longer, so more ran together, and none was idle
enough to park.

## Tried
Each row adds to those above it, and is one run of seed 1 on a quiet 32-core VM with Linux 6.18 and cgroup v1, ended by hand. Other work
landed between them. About 900 rollouts are to be graded, and about 180 calls a second are asked for. No run gave a wrong answer.

| | Commit | Calls a second after the resume | Graded | CPU in reclaim |
|---|---|---|---|---|
| 1. Two commands a core while full; drop second copies; park the long idle; warm what is missed often | 9f84e3d | 14 | 154 at 316 s | 68% |
| 2. The warden keeps a sixteenth free, taken from the services' group | bf1b889 | 20 | 198 at 264 s | 18-31% |
| 3. Serve each family's commands together | 8bee34d | 23 | 312 at 282 s | 11-38% |
| 4. A sandbox in the queue is not idle; park the briefly idle later | 1d93ce1 | 20 | 253 at 281 s, 667 at 563 s | 40% |
| 5. Reclaim on six threads; warm an evicted file again | aff2b5c | falling to 4 | 238 at 446 s | not profiled |

**Kept: 1 to 4. Taken back: 5.** Row 4 shows no gain over row 3, and may be a loss. It was kept because parking a sandbox just before its
turn is plainly waste, and because it is the only one that was seen to go on steadily for minutes. In all five, pausing about 865 sandboxes and emptying the caches
took 34 to 38 s.

## Where the time goes
A host at its limit reclaims 32 pages at a time, on the thread that wants a page, and each time visits every sandbox's cgroup and its
shrinkers (`shrink_slab` and `mem_cgroup_iter`: 44% of all CPU in row 1). In row 4 the host refaulted only about 290 MB/s, with 25 cores
busy and the disk at half of what it had shown that it could do. One round of the queue loads all 47 families, about 7 GB, and so takes
25 s. Batching works, then, and the rate of reclaim sets the length of a round. cgroup v2 was not available to try.

## Wrong guesses
- **That capping commands and dropping the chunk cache's pages would be enough.** The cache's pages were 6 GB of the 16, but once they were
  dropped each miss went to a disk that reads 8 MiB ahead. The mirror is now read without readahead.
- **That parking and waking was the cost.** Row 4 removed the needless parks and changed nothing. A profile before the change would have said so.
- **That more reclaim would feed more warming.** In row 5 private memory rose to 11 GB while writes to disk nearly stopped, so parking had
  stalled. We think that the daemon's own allocations starved; that is not confirmed.

## What to try next
- **Do not get to the limit.** Admission counts only private memory. It should count the shared files of the families at work, and queue a
  group whose heap will not fit.
- **Wake lazily.** A wake copies every changed page, and reads the base page under each. Mapping those runs from a file with no readahead would
  turn dirty memory into page cache that is written once.
- **Fewer cgroups to visit,** or large folios in FUSE, would cut the cost of each page reclaimed.

## Costs of what was kept
- A host counts as full at 80% of its memory, page cache included, which a long-running one nearly always is. A quick command can then wait
  behind slow ones: they keep their seats for up to 10 s while they use CPU.
- On v1 the warden reclaims by lowering a limit and raising it again. If it is held up in between, that limit applies.
- Warming fetches all of a file once a sixteenth of it, and at least 8 MiB, has been missed here and there.
