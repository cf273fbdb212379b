# A first write to a large inherited file

**Status.** It still copies the whole file, and the gate of 3 MiB fetched for 4 KiB into 1 GiB is missed. [large-files.md](large-files.md) has the earlier options.

| Option | Finding |
|---|---|
| Leave the upper file a hole, and fill it as fanotify's `FAN_PRE_ACCESS` asks | This would meet the gate, but is not safe. On Linux 7.3 a mark on the overlay's file is refused, with `EOPNOTSUPP`. A mark on the upper file hears of `read` and `write` through the overlay, and **not of `mmap` or `ftruncate`.** So a program that maps the file would read zeros. |
| Serve the upper layer's image from FUSE | This would meet it too. Its prototype hung three times of three when the server was under a memory limit. |
| Clone the file's blocks into the image, from one copy on the host | Built in 1833622c, and not merged. |

## The clone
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

## Why it stays out
It would count only if a host got it by default, and the default is whatever file system the host's directory is on. We looked again for a way on ext4, on paper:

| Way | Why not |
|---|---|
| An XFS image of our own under all sandboxes' images | Every block would pass two loop devices, and a full disk would show only as a lost write, which shuts XFS down and ends every sandbox. Today the host sees its free blocks, and a lost write ends one. Reserving the image beforehand takes the room that pauses and the cache share. |
| An XFS image for each family | That bounds the loss, but upper layers come from a pool, made before their family is known. A fork would again make its own: 3.3 ms, and a `mkfs` for the first. |
| A snapshot of device-mapper under the file's blocks | The kernel that the main job runs on has no device-mapper. |
| Punch out the unchanged blocks between calls, and fill them in at the next `open` | It moves `ctime` and `st_blocks`. A writer of the main job opens the file again about three times, so one write becomes three fills. |
| Write back only the pages that are dirty since the copy | The others have no blocks yet. Dropping them reads zeros. |

So 8 MiB of a rollout's 71 stay. The copy is no longer [read back by a pause](preemption-of-a-full-host.md), unless it has been written since it was last in memory.

## Why the gate of 3 MiB cannot be met safely
The unfetched part of an ordinary ext4 file must be filled in by one of our processes when it is touched. There are two places for that.
- **Above ext4,** the kernel does not report every touch through an overlay (the first table), and a missed one reads zeros. That breaks rule 6.
- **Beneath ext4,** our process would serve the whole image, and so all write-back. Under cgroup v1 a process at its memory limit waits for write-back, and it hung three times of three.
  It would have to run outside every limit, which a host in a container cannot arrange, and the main job's 16 GiB cover the host's own processes. A store that is away would also turn into I/O errors or a full queue, for the sandbox's other files too.

Pre-content events for `mmap` and `ftruncate` through overlayfs would open the first way.
