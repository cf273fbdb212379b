# A full host

## Problem
`weight` wants more than its 16 GiB. At the peak rollouts hold 7 to 10 GB of pages that they have dirtied, the host's own processes 1 to 3 GB, and
the kernel up to 1.5 GB. That leaves 4 to 6 GB of page cache for 47 heaps, repositories and data files, which come to 8.3 GiB. Every task's heap
is needed all the time, because a write to a scattered page first reads the page beneath it.

The [baseline](runs/baseline.md) collapsed there. Commands evicted each other's pages, so each took longer, so more ran together, and none was idle
enough to park.

## First tried: making the kernel's reclaim bearable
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

### Where the time went
A host at its limit reclaims 32 pages at a time, on the thread that wants a page, and each time visits every sandbox's cgroup and its
shrinkers (`shrink_slab` and `mem_cgroup_iter`: 44% of all CPU in row 1). In row 4 the host refaulted only about 290 MB/s, with 25 cores
busy and the disk at half of what it had shown that it could do. One round of the queue loads all 47 families, about 7 GB, and so takes
25 s. Batching works, then, and the rate of reclaim sets the length of a round. cgroup v2 was not available to try.

### Wrong guesses
- **That capping commands and dropping the chunk cache's pages would be enough.** The cache's pages were 6 GB of the 16, but once they were
  dropped each miss went to a disk that reads 8 MiB ahead. The mirror is now read without readahead.
- **That parking and waking was the cost.** Row 4 removed the needless parks and changed nothing. A profile before the change would have said so.
- **That more reclaim would feed more warming.** In row 5 private memory rose to 11 GB while writes to disk nearly stopped, so parking had
  stalled. We think that the daemon's own allocations starved; that is not confirmed.

## Then: never letting the kernel reclaim
The kernel frees about 200 MB a second at a limit over 900 cgroups, and the job turns over three times that. So the host now frees memory
itself, a file or a sandbox at a time, taking first what is cheapest to have back (`internal/host/pressure.go`).

Each row adds to those above it, and is **one run** of `bench weight --seed 1 --samples 0` with a directory as the store, on a 32-core AMD VM with Linux
7.3 and cgroup v1. Other work took 4 to 12 of its cores and some of its disk, least in the last row, so the rows show a direction and
no more. All but the last two were ended by hand. No run gave a wrong answer. Rows 6 to 11 landed together, as 8707395, so what was taken back among them has no commit of its own.

| | Calls a second after the resume | What then held it back |
|---|---|---|
| 6. Written memory is [shed, and mapped back](packed-memory.md), in place of parking and copying | 10 to 30 | The limit: 36% of all CPU in reclaim |
| 7. Chunks are read in batches that leave no page cache; what one sandbox has read once is dropped | 25 to 30 | The same |
| 8. The host's own processes get a limit of their own, so that reclaim visits one cgroup | 27 to 42 | That one is slow too, probably because the daemon has names in every sandbox's file systems. Programs also brought back, as their own, what it took. |
| 9. lazyfs drops files itself; the directory store keeps no page cache | 18 to 44 | 11,600 reads a second of 31 KB, for each of which a program waited; 4 GB not written back |
| 10. Warming reads 2 MiB at a time, and puts it straight into the page cache | 35 to 49 | Heaps dropped and read again in turn |
| 11. Pooled buffers; drop the latest file, not the oldest; collect garbage early | 30 to 54 | The collector: 30% of our CPU. Taken back, and done again in 14 once there was less garbage. |
| 12. Warm only what is missing; a batch's resume waits for its families' memory (28b0680) | 43 to 59 | The disk, at 1.1 GB/s |
| 13. A slow shedding holds up no other (63de5f8) | 40 to 62 | Every family loading at once |
| 14. Resumed families load in turn, while the host keeps up (41d5481) | 30 to 66 | **Finishes: group wait p99 143 s, p50 59 s.** See below. |
| 15. Memory is dropped from the least active family, mapped or not (e92268b) | 50 to 70, with no queue | **Finishes: p99 36.7 s, p50 13.5 s.** |

In row 14 the only heaps that could be dropped were those being written. A read maps a page, and mapped pages stayed; a write only copies
it. So one family's heap was read and dropped over and over, and a single call took 83 s. How much row 15 gains is not
established: on a quiet machine, with probes, row 14 gave 66, 37 and 93 s on three seeds (docs/performance.md at 52abe5b).

**Rows 12 and 14 move waiting out of the number.** Group wait leaves out the time until a sandbox has answered again, and that rose from
11 s (row 8) to 79 s for the last of them. It is admission, not speed: the host brings families back no faster than they fit.

### Where the time went then
The gate was missed 8 to 20 times over. In row 15:
- Until about 680 sandboxes are live, 40 s in, the median call takes what it does on an empty host. From then until the pause the disk
  moves 1.2 GB/s and 28 of 32 cores are busy, and even a read waits 0.2 to 1 s.
- The slowest rollouts are slow in the calls that dirty the heap: up to 12 s, when their family's 128 MiB has been dropped and must be
  missed 128 times before it is warmed.
- Memory at the peak: heaps 5.9 GiB at most, repositories 1.2, the kernel 2.3 (names and mappings), written pages 3, our own processes 1.6 to 2.
  That leaves under 2 GiB for all that is on its way to or from the disk.
- A quarter of the rollouts copy a 32 MiB file to change a page of it, and again after the resume ([large-files.md](large-files.md)).

### Wrong guesses
- **That more memory would show what the job can do.** With 48 GiB it ran no better: 27 cores were clearing pages. These VMs give free
  memory back, and past about 40 GiB a page's first touch runs at 200 to 500 MB/s for the whole machine. That may have been part of rows 1 to 5 too.
- **That refaults tell when to shed.** By the first one the host was seconds from its limit, and the disk needs longer than that.
- **That the directory store was not the host's memory.** Its pages were charged to whoever read them, 8 MiB ahead.

## Third: the disk's queue, and a heap that is not aligned
Each row is **one run** of `bench weight --samples 0` on `up --host-cache 8GiB` (6 in row 16), with a directory as the store, on the same VM. Seed 1 unless it says otherwise.
In rows 16 to 18 the physical machine took up to 8 of its 32 cores, so **the step to row 19 is partly luck**. [performance.md](../docs/performance.md) has the runs on a quiet machine.

| | Group wait p50; p99, s | What we found |
|---|---|---|
| 16. As row 15 (8eda822) | 146; cut off | Parking had all but stopped, so 720 sandboxes, most of them finished, held 5 GB, and heaps were dropped in their place. |
| 17. Shedding compares nothing; parks and loop devices side by side; packed memory stays out of the mirror | ended by hand; 118 s by then | Still the disk. A read of 32 KiB took 10 ms on average, and a cold `import` makes hundreds in turn. |
| 18. [Gathered chunks and S2](gathered-chunks.md) | 22.0; 32.4 | A queue of 10 s for seats at the peak. |
| 19. Few large requests in flight; a reader shares the piece that is being warmed | 6.1; 13.4 | The slowest rollouts now spent two thirds of their wait in calls that dirty the heap. |
| 20. Shedding and parking give way to a call (c304e05) | ended by hand; 11.7 by then | Those calls took 1 to 2 s, on 0.1 s of CPU. |
| 21. Packed memory is warmed at its fourth miss (6dc2a2a) | **3.9; 6.6** | The cores, at the peak, and cold files just after the resume. |
| 22. Seed 2: also shed pages that were written again | ended by hand | 400 MB less private memory, but no quicker, and perhaps 3 cores dearer. Not kept, and never committed. |

**A shallow queue is as quick as a deep one.** Threads reading and writing a file of 1 GiB directly, for 1.5 s each, beside one that reads 32 KiB at random:

| Readers, writers; request | Read; written, MB/s | The small read, mean ms |
|---|---|---|
| 1, 1; 256 KiB | 1,125; 827 | 0.3 |
| 2, 2; 512 KiB | 1,562; 1,422 | 0.6 |
| 4, 4; 512 KiB | 2,101; 673 | 0.9 |
| 16, 8; 1 MiB (about what we did) | 1,491; 495 | 10.5 |

So a process now keeps four large reads and three writes in flight (`internal/pagecache`). In the main job the small read fell from 5 to 12 ms to 1.

**The heap is not aligned.** Python's buffer starts 16 bytes into a page, so each page that a rollout dirties lies on two, and shares each with a neighbour. A call that
dirties 2,000 therefore touches pages all over what has been shed, and missed them 64 KiB at a time, 130 to 500 times. We found it by sampling each server's state and major faults.

### Wrong guesses
- **That each page is written once and read once.** [packed-memory.md](packed-memory.md) rests on that. A heavy rollout reads back most of what it has shed at every such call.
- **That the disk's bandwidth was the limit.** It was its queue, which we had filled ourselves.
- That those slow calls were waiting for a dropped heap, or behind a shedding. Both happened, and fixing both left them slow.
- That a lock around finding a loop device cost nothing. Configuring one syncs its image, and forks queued for seconds behind that.

### Where the time went at e836534
The gate was still missed. With probes, and Ceph on the same cores, three seeds gave a p99 of 12 to 17 s, which is 5.1 times the floor.
- At the peak 28 to 30 of the 32 cores are busy: about 15 in the rollouts' own commands, 6 in the daemon (compressing what is shed, 1.7; `smaps`, 0.9), 3.5 in lazyfs, and
  1 in mapping what is shed. A command then takes 1.2 to 1.5 times what it does on an idle host. **There is no slack:** with the linter and a test running beside it, seed 2's
  longest wait before the preemption was 8.6 s, and without 3.8 s.
- The first of a family to run its tests reads 300 files one after another: 1 to 2 s where the rest take 0.4. That happens again after the resume, in the host's busiest seconds.

### What to try next
- Warming the files that a parent read, and reading with `O_DIRECT`, have [since been done](cold-files.md).
- Take out row 8's limit, if it can go. It showed no clear gain, and was never run without once rows 9 to 15 were in.

## Costs of what was kept
- Above 60% of its memory a host keeps no chunk in the page cache, so a second read of one goes to disk.
- On a full host a quick command can wait behind slow ones ([seats.md](seats.md#costs)).
- A batch resume of heavily written families can wait 5 s for each, and a minute for one call.
- Packed memory is fetched from the store again if it is dropped and read again, since the mirror does not keep it.
- A sandbox that is called again and again within a shedding's time is never shed. It is parked if memory runs out.
- `breadth` took about 5% more CPU and resumed 10% slower, in one pair of runs.
- On v1 the warden's last resort is still to lower the whole host's limit and raise it again. If it is held up in between, that limit applies.
- Warming fetches all of a file once a sixteenth of it, and at least 8 MiB, has been missed here and there.
- At 70 tasks (d96623a, one run) the host collapsed: every group took over 100 s, 76 rollouts had failed by the cut-off, and only 7 calls were refused. Admission
  counts bytes that cannot be freed, and shedding keeps those low, so it never saw the overload. [seats.md](seats.md) has an attempt at a cure, and what followed the rows above.
