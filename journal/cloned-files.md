# A first write to a large inherited file

## The problem
Overlayfs copies a whole file when it is first opened for writing. In `weight` a quarter of the rollouts change a few pages of a file of 32 MiB, and do so again after the resume.
Each copy was written to the host's disk, hashed by a capture, and read back for grading. A cold child that wrote 4 KiB into 1 GiB fetched 669 MiB, where the gate is 3, and a plain `SELECT` of SQLite copied its whole database in every fork.

## The design
ext4 cannot share blocks, or fetch one when it is read, but the device beneath it can. The upper layer's loop device is put on a FUSE file, and a small process, the image server (`disk/images`), passes its requests on to the real image.
1. At a first write, overlayfs is told that the file has no data, as it is for a sparse one.
2. The daemon allocates the upper file, and tells the server that those blocks are the original's in lazyfs.
3. It has ext4 mark them written, which moves no data (`disk/clone.go`), and checks the result with `FIEMAP`. After any surprise it copies the file.
4. The server reads such a block from the original until it is overwritten. A bit for each block records that.
5. A capture takes the pages that are clean and whose blocks are still shared from the original's chunks, by reference. It reads only the rest.

It is an ordinary file of ext4 throughout, so mappings, locks, truncation and holes need no code of ours.

| Option | Written for a family | A cold child fetches | Needs | Outcome |
|---|---|---|---|---|
| Copy | 32 MiB for each writer | all of it | | Until now |
| Reflinks from one original on XFS (1833622c) | 32 MiB, and again after a resume | all of it | XFS | Not merged; see below |
| The same, on an XFS image that the host makes | the same | all of it | `mkfs.xfs`, two loop devices under every write | Not built. One lost write would end every sandbox, and it leaves the fetch. |
| **A served image** | nothing | what it touches | a fifth process | Kept |

## What it gains
`BenchmarkLargeFile`, on four cores of a busy machine. The mean of five children, in two alternating runs, with the original in the page cache. A command that writes 4 KiB to a small file took 4 to 5 ms.

| | 32 MiB, copied | cloned | 512 MiB, copied | cloned |
|---|---|---|---|---|
| A command that writes 4 KiB, ms | 24, 26 | 14, 15 | 226, 246 | 15, 16 |
| The next snapshot, ms | 17, 20 | 12, 13 | 104, 113 | 11, 11 |
| Writing it back, ms | 22, 24 | 0.4, 0.6 | 320, 334 | 0.4, 0.4 |
| Reading all of it afterwards, ms | 24, 20 | 16, 19 | 345, 455 | 234, 252 |
| Written to the host's disk, KiB | 32,849 | 83 | 524,367 | 84 |

The first row is the clone's own gain, and the second that of capturing only what has changed. With both, early captures (`sandbox/early_capture.go`) had nothing left to do, and were deleted.

### The gate
A fork of a snapshot with 1 GiB of random bytes wrote 4 KiB and was snapshotted, three times, each after the caches had been emptied. The store was a directory. These are the steps of `bench chain`, which was not run itself.

| | 32 MiB | 1 GiB | Bar |
|---|---|---|---|
| Fetched, KiB | 224, 96, 96 | 456, 323, 323 | 3,072 |
| Stored, KiB | 11 | 24 | 3,072 |
| `open` for writing at a load of 100, ms: least; median of 18 | 10; 24 | 44; 74 | 20 |

**The bar for `open` is not shown.** On cores that were otherwise free, a first write to 512 MiB took 11 ms more than one to a small file (above). But each extent, of at most 128 MiB, takes its own round trips to the server,
and on busy cores each of those waits. So the time still grows with the size.

### At full size
With clones and the other changes of that day (0c206651), a calm run of `weight` had a group wait p99 of 5.8 s, where 10.6 had been the best. The clones' own share of that was not measured.

## What had stood in the way
- **The deadlock.** On cgroup v1 a process at a memory limit waits for write-back, and the server does the write-back. So it has a cgroup beside the host's, and a 256th of the host's memory is kept out of the limit for it.
  Its buffers are bounded, and it reads an original with `O_DIRECT` unless that is cached, so it is charged no page cache. Where it may, it also sets `PR_SET_IO_FLUSHER`.
- **A store that is away.** Reads of originals have threads and buffers of their own, so writes pass them. lazyfs reports a reader that it cannot serve, and the daemon asks the server whose that is. The sandbox is killed before its reads are failed.
- **A crash of the daemon.** The server lives as long as an image does, and keeps each original's root. So the next daemon salvages a clone without reading the original.
- **The cost for everybody else.** Only a tree with 8 MiB in one top directory, or in `/usr/local`, gets a served image. The base image and `breadth` have none, and never start the server.

A capture may refer only to packs that its sandbox holds, and lazyfs can show a file through another tree that has it too. We noticed that only when rereading the code. The clone then looks the file up in its own tree.

## What is left
- A loop device has 128 requests. If reads that wait for lazyfs take them all, that disk's write-back waits too. On cgroup v1, other sandboxes that fill twice the ceiling with page cache may then wait for those pages until the store answers.
  [The host's own processes do not](bugs/clone-reads-block-write-back.md).
- A clone shares no page cache with its original, so one that is read at random [is slow](bugs/slow-inherited-files.md). It counts as owed to the host's disk, as a copy did.
- Files with several names, files with over an eighth of holes, and the API's own writes are still copied.
- The `ctime` still changes ([DSK-12](bugs/times-and-attributes.md)), since overlayfs still copies the attributes up.

## Earlier attempts
[large-files.md](large-files.md) has those before these.

| Option | Finding |
|---|---|
| Leave the upper file a hole, and fill it as fanotify's `FAN_PRE_ACCESS` asks | This would meet the gate, but is not safe. On Linux 7.3 a mark on the overlay's file is refused, with `EOPNOTSUPP`. A mark on the upper file hears of `read` and `write` through the overlay, and **not of `mmap` or `ftruncate`.** So a program that maps the file would read zeros. |
| Serve the upper layer's image from FUSE | This would meet it too. Its prototype hung three times of three when the server was under a memory limit. |
| Clone the file's blocks into the image, from one copy on the host | Built in 1833622c, and not merged. |

### The clone on XFS
The host fills the file, as it does a sparse one. ext4 is made to mark the blocks written without moving data, and `FICLONERANGE` points those parts of the image at the host's copy. That copy is made for a file's second writer.
In its test six writers of 20 MiB took 119 MiB of the host's disk without it, and stay under the test's bound of 60 with it. Then 1,200 random operations agreed with a model.

| A command that writes 4 KiB, ms; the mean of five, in one run | 32 MiB | 512 MiB |
|---|---|---|
| Copied, on ext4 | 30 | 233 |
| Cloned, on XFS over a loop device | 19 | 24 |

It is not merged, for these reasons:
- It works only where the host's directory is XFS, and every rig of ours is ext4. An XFS image of our own would put all sandboxes' disks in one file, where one lost write ends them all.
- No fault test, full disk or real program has been run on XFS.
- The original is still fetched whole, a capture still reads the whole clone, and a clone shares no page cache.

### Why it stayed out
It would count only if a host got it by default, and the default is whatever file system the host's directory is on. We looked again for a way on ext4, on paper:

| Way | Why not |
|---|---|
| An XFS image of our own under all sandboxes' images | Every block would pass two loop devices, and a full disk would show only as a lost write, which shuts XFS down and ends every sandbox. Today the host sees its free blocks, and a lost write ends one. Reserving the image beforehand takes the room that pauses and the cache share. |
| An XFS image for each family | That bounds the loss, but upper layers come from a pool, made before their family is known. A fork would again make its own: 3.3 ms, and a `mkfs` for the first. |
| A snapshot of device-mapper under the file's blocks | The kernel that the main job runs on has no device-mapper. |
| Punch out the unchanged blocks between calls, and fill them in at the next `open` | It moves `ctime` and `st_blocks`. A writer of the main job opens the file again about three times, so one write becomes three fills. |
| Write back only the pages that are dirty since the copy | The others have no blocks yet. Dropping them reads zeros. |

So 8 MiB of a rollout's 71 stay. The copy is no longer [read back by a pause](preemption-of-a-full-host.md), unless it has been written since it was last in memory.

### Why we held that the gate of 3 MiB could not be met safely
The unfetched part of an ordinary ext4 file must be filled in by one of our processes when it is touched. There are two places for that.
- **Above ext4,** the kernel does not report every touch through an overlay (the first table), and a missed one reads zeros. That breaks rule 6.
- **Beneath ext4,** our process would serve the whole image, and so all write-back. Under cgroup v1 a process at its memory limit waits for write-back, and it hung three times of three.
  It would have to run outside every limit, which a host in a container cannot arrange, and the main job's 16 GiB cover the host's own processes. A store that is away would also turn into I/O errors or a full queue, for the sandbox's other files too.

Pre-content events for `mmap` and `ftruncate` through overlayfs would open the first way.
