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
