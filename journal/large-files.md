# Large files: a missed gate

The gate has since been met by [clones](cloned-files.md). This entry has the attempts before them.

## Problem
Overlayfs copies a whole file when it is first opened for writing. The gate is that a cold child that writes 4 KiB into a
1 GiB file fetches under 3 MiB and stores under 3 MiB.

**Storing is met; fetching is not.** On a shared 32-core VM, with a local store:

| | |
|---|---|
| Stored by the next capture | 28,871 bytes |
| Fetched by a cold child | the whole file (reading it cold took 1.7 s) |
| The first write, with the file in the page cache: 1 GiB; 32 MiB | 977 ms; 24-40 ms |
| The next capture, which hashes the whole file: 1 GiB; 32 MiB | 223 ms; 13-15 ms |

The copy also counts against the sandbox's disk, and its pages are no longer shared. Holes are not copied. With
`metacopy=on`, which we use, chmod, chown, rename and link copy nothing; nor does reading, which fetched 2.8 MiB for 1 MiB.

## Tried: a sparse copy, filled on demand
lazyfs would tell the copy that the file is one hole, and fill ranges in from fanotify's pre-content events. The overlay
cannot be marked (EOPNOTSUPP), only the upper file can. Events raised, by the probe at 8ccdee6:

| | On the upper file | Through the overlay |
|---|---|---|
| read, write, sendfile, punching a hole | yes | yes |
| mmap | yes | **no** |
| truncate | yes | **no** |
| lseek to data | **no** | **no** |

So a mapping would show zeros, a file cut short and grown again would get its old bytes back, and `cp` would skip all that
was not filled yet. Filling would also move ctime on a mere read. Closing the first three with seccomp means a trip to the
daemon for every file mapping in every sandbox. Rejected: it gives wrong answers.

## Tried: a block image throughout
Design A of [disk.md](disk.md), at e86b9c4, makes the write in 0.4 ms and needs only the blocks touched. But nothing shares
page cache: 19 MiB more for each sandbox that imports Python, 14 GiB for 750 on a host of 16, and first runs two to three
times slower. Rejected: it loses the main job to win one gate.

## Not built: filling on demand beneath the loop device
If the copy's blocks were allocated as written, and the image beneath were filled when they are first read, ext4 would keep
every operation exact. Three things stand in the way.
- ext4 must mark blocks written without writing them. `FALLOC_FL_WRITE_ZEROES` does, but not on loop devices, whose
  `write_zeroes_unmap_max_hw_bytes` is 0.
- The server must tell overlayfs's lseek from a program's, and find a copy that has no name yet.
- Writeback would wait for one of our processes. Under cgroup v1 that process can itself wait for writeback when it
  allocates, and `PR_SET_IO_FLUSHER` needs a capability that we do not assume.

Pre-content events for mmap and truncate on overlayfs would make the first design nearly enough; so would a microVM, the second.

## Sparse files
Overlayfs skips holes only between the 1 MiB pieces that it copies. A 10 GiB file with 50,000 scattered pages (195 MiB)
has data in nearly every piece, so a child's first write to it took 23 s and the next snapshot 10 s (one run, on a busy
machine), and such a copy takes up most of the child's disk limit. We found it as an end-to-end test that took six
minutes; our first guess, readahead over holes, was wrong. Not fixed. That test now scatters 500 pages over its file,
which is less coverage than before; `-file-pages 50000` runs it as it was (it passed, in 351 s). It also lets the host
read the base image before it counts a cold child's fetches, which is how the main job defines cold.

**Since cured** (`disk/sparse.go`). lazyfs tells overlayfs that the file is one hole, after the daemon has copied its data.
The first design did that after the copy-up, with the sandbox stopped. We did not build it: a failure halfway, or a read through the API, would have shown zeros.
Instead the first try is called off, and the daemon copies up only the attributes. The upper file then has a name, and nobody sees its contents until the copy-up ends.
So the daemon fills it while the writer's second try waits in its first `lseek`, and after any failure the writer simply makes its own copy.

| 2 GiB with 10,000 pages; three alternating runs at a load of 50 | Before | Now |
|---|---|---|
| The first write, s | 2.7, 2.8, 2.8 | 1.9, 0.74, 0.66 |
| Taken from the disk's limit, MiB | 1,711, 1,704, 1,706 | 39, 39, 39 |
| The next snapshot, s | 1.6, 0.8, 1.1 | 0.73, 0.36, 0.34 |

We had assumed that falling back leaves no trace. But overlayfs does not put the mtime back when it copies data into such a file, even if that fails. So a file is not prepared unless its data fits.
A restore does the same for a file that is open for writing. The API's writes still copy the holes.

## A second look
The host now hears of each copy-up while it happens, and can tell its `lseek` from a program's ([copy-up.md](copy-up.md)). So we
went through the designs again, on paper. None was built.
- **A sparse copy for writers that cannot read.** An `O_WRONLY` descriptor cannot be mapped, and unwritten extents could mark what is
  still inherited, which makes truncation exact. The first open for reading would wait while we filled in the rest. That meets the gate
  for `dd` and `>>`, but not for `r+`, and saves the main job nothing, as grading reads the file. Filling moves ctime at a mere open,
  so `tar` would find that the file changed as it read it; `EXT4_IOC_MOVE_EXT` might avoid that.
- **Giving the writer a file of lazyfs's in place of the overlay's.** Its locks, its name in `/proc` and inotify would be another
  inode's, and siblings could no longer share its pages.
- **Mounting such a file over the name.** Renaming or deleting it would give `EBUSY`.
- **Cloning.** Overlayfs tries a reflink first, but only within one file system, and the upper layer is private so as to be the limit.
