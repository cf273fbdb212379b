# What the overlay costs a rollout

## The problem
At full size the programs of `weight` spent 170 core-seconds in overlayfs and FUSE, a tenth of their time. The kernel also kept up to 3.5 MiB of names for each sandbox. We looked for what could be taken out, and found no large part. **Nothing was changed.**

## The profile
`weight` with two tasks and 52 rollouts, with [clones](cloned-files.md), under `perf` on four cores. It is one run, on a machine that stole 36 core-seconds, so read the figures as shares. All processes together took 2,511 ms for each rollout.

| CPU for each rollout | ms | What it is |
|---|---|---|
| Reading | 55 | 42 are the copy and the search of the page cache, which the floor pays too. |
| First lookups | 46 | 19 look into overlayfs's index of hard links, and 13 make its inode. |
| Opening and closing | 24 | Each open makes a second, backing file. |
| Walking paths | 25 | Each part is revalidated and checked twice, in the overlay and in FUSE. |
| Listing; `stat` | 12; 6 | |
| **The programs, in overlayfs and FUSE** | **172** | |
| lazyfs | 110 | 16 load large files, 11 small ones, and 16 are Go's `sysmon`. |
| The daemon, unmounting the overlay | 21 | It frees the names. |
| The image server | 20 | About 7 read clones. The rest is ext4's own records, small write-back and `sysmon`. |

## The limit
A thread opens, stats, reads and closes 2,000 files of 10 KiB, all cached. These are the medians of 15 alternating rounds of its CPU time, on a very busy machine.

| | ms |
|---|---|
| On ext4, with no sandbox | 21 |
| In a new overlay; again | 56; 37 |
| The same with `index=off` | 49; 36 |
| Dropping the names afterwards | 5 |

So a walk costs 1.8 times the floor's, and a sandbox's first 2.7 times. If the overlay cost nothing, a rollout would save about 115 ms of the 2,511, or under 5%.

## Options
| Option | Gain | Why not |
|---|---|---|
| `index=off` | 7 ms for a first walk, and about 300 bytes for each file | A write would then split a file that has several names. The base image has two such, and the option is for a whole overlay. |
| Fewer layers | None for a repository | Only `/` and `/usr` are merged from several. |
| Serve a changed large file from a relative's page cache | At most lazyfs's 16 ms | After a resume the relative is seldom cached either. Not built. |
| One writable FUSE in place of overlays | | An earlier prototype took a quarter more CPU. |

## Memory for names
By the sizes of the slab caches, each inherited file that a sandbox has looked at takes about 1.2 KiB: overlayfs's inode (704 bytes), its dentry (192), and an absent name in the index (about 300).
The repository and the tests' imports are 2,400 files, or 2.8 MiB. Dropping them costs 5 ms, and 19 more at the next walk, which is why the policy does so only when memory is short.
Siblings could share them only by sharing an overlay.
