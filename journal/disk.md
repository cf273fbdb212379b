# The sandbox's disk

## Problem
A fork needs a root file system in about a millisecond, that shares page cache with its relatives, loads lazily, says
ENOSPC when full, and can be captured exactly. 750 of them must fit beside each other.

## Options
Prototypes at e86b9c4, on a tree of 23,855 entries. Milliseconds, on a shared VM; differences under a fifth are noise.

| | Native | A: ext4 on a chunked image | B: overlay on FUSE | C: writable FUSE | H: B with a private ext4 on top |
|---|---|---|---|---|---|
| Attach, p50 | | 2.2 | 0.4 | 0.1 | 2.2 |
| Python import in a fresh fork | 86-94 | 180-200 | 98-104 | 149-157 | 93 |
| Extra memory after it, MiB | | 19.4 | 0.3 | 1.0 | 0.3 |
| `git status` in a fresh fork | 22-32 | 69-83 | 55-60 | 377-403 | 52 |
| Untar 20,000 files | 408 | 510 | 662 | 10,100-11,600 | 562 |
| Write 4 KiB into 1 GiB | | 0.4 | 557-1,107 | 0.3 | 436-1,522 |
| Size limit | | ENOSPC | none | ENOSPC | ENOSPC |

A is the most exact, but its page cache is private: 14 GiB for 750 trivial imports. C is too slow to install packages on.
Of the other ways to limit B, tmpfs is RAM, btrfs quotas took 3.5-6.0 s over the untar, and the kernel had no project quotas.

**Kept: H's mounts, with B's capture.** The ext4 is only a limit, and is never stored. Every capture merges its files into
the tree below, so there is one format, a child starts with an empty upper layer, and equal files have equal chunks in
every task. The price is overlayfs's gaps: see [inode-numbers.md](inode-numbers.md), [large-files.md](large-files.md) and the last section.

## Finding changes
A capture stats everything in the upper layer and reads what has a new ctime. Two things escape ctime, and both are
handled by not trusting the file next time: a change in the same clock tick, and a store to a mapped page that is already
dirty. The second is possible only if the file has a writer (a read lease is refused) and dirty pages (`cachestat`).
`syncfs` would cure it too, but writes out everything that the sandbox has written.

`go test -bench . ./internal/disk`, medians of runs at load averages of 20 to 230 on 32 cores:

| | ms | Aim |
|---|---|---|
| Attach from a warm pool | 2.0-2.4 | under 1: **missed**. About 1 is the overlay mount, and 0.7 the first call to lazyfs, which siblings share |
| Capture one edit in a child | 0.4-0.9 | 1 |
| Capture one edit beside 5,000 files written earlier | 3.7-10.7 | 1: **missed**. It grows with the upper layer; fanotify would avoid the scan (not built) |
| Capture 5,000 new files of 10 KiB | 122-222 | |

An upper layer first held 280 KiB of buffers. Turning off inode readahead changed nothing; not prefetching block bitmaps,
and allocating from one group, brought it to about 110 (machine-wide counters over 500 disks, so rough).

## Lookups after a pause
Directories cannot be shared between trees, so each sibling that comes back from a pause paid a round trip for every name.

| Requests to lazyfs, first run on a new tree | One layer | Cut into three |
|---|---|---|
| `bash -c true` | 51 | 18 |
| Python importing four standard modules | 222 | 20 |

- **Kept: cut the tree by how seldom its parts change** (36789f0): `/usr`; `/etc`, `/opt` and `/usr/local`; the rest. The cuts
  are disjoint views of one tree, so they need no whiteouts. A diff over the parent's tree would share more, but would read
  the parent's directories from packs that the child does not hold; it was not built.
- **Kept: list a directory once a few of its names have been asked for**, and then its siblings (a1183ab). `git status` over
  2,000 files on a new tree, alternately without and with the siblings: 66, 83, 44 against 39, 63, 39 ms. On a shared tree
  it takes 22-38, and took 12-14 natively. So most of the gap is closed, but not all.

With 752 distinct trees attached, and every directory of each listed, the server held 134 MiB.

## Working sets
lazyfs notes the first 4 MiB read of each memory blob and the first 1 MiB of each tree. A snapshot carries those ranges, and
a start fetches them at once (0bbf4df). A cold Python server answering one request made 59 separate reads of the store
without them and none after they were fetched. A snapshot of a sandbox that was never restored has no memory hints.

## What went wrong
- **go-fuse drops a read's error if a result comes with it.** A lost chunk was answered with no bytes, which the kernel pads
  with zeros. The test with two waiting readers caught it.
- **Copied files gave ESTALE once the kernel had dropped their originals.** Overlayfs reopens an original by handle; FUSE then
  makes a nameless dentry, and holds it to be stale without asking the server. Stable node ids, which we thought would be
  enough, are not. Now the client looks the file up by name before the handle is answered. A window remains in theory, if
  the name goes between the two: 1.4 million stats against 22,000 forced reclaims did not hit it.
- Reporting a lost chunk by attachment would have killed every sandbox that shares the file. It is reported by thread.

## Known gaps
- A read-only shared mapping of a lower file does not see later writes to that file.
- The kernel never caches getxattr (`git status`: 120 against 55 ms in the prototype), so trees without extended attributes
  are on a mount that refuses it: their files answer EOPNOTSUPP, not ENODATA. One attribute anywhere moves a tree to a
  slower mount with its own page cache.
- `chattr` flags, birth times and unwritten `fallocate` space are not kept. Pages of zeros come back as holes.
- The limit counts what was written since the disk was attached. Over many resumes a disk can approach three times its
  limit ([zdtm.md](zdtm.md)).
- If the host's disk fills, writes are lost after they have succeeded. `Disk.Err` reports that, and capture refuses.
- Renaming a lower directory whose path is over 256 bytes gives EXDEV (so did linking or moving a file; the host now raises that limit). Overlays on detached mounts need Linux 6.15.
