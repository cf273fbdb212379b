# Inode numbers across a fork

## Problem
A file born in a sandbox's upper layer is in its child's lower one. Programs notice if its number changes on the way. git
hashes it again (542 against 60 ms for a status, in the prototype at e86b9c4), and sqlite takes its open database to have
been moved. Two files must never get one number either, or `cp` and `tar` take them for links.

## Options
A directory `d` and a file `d/f` of 100,000 bytes, made in a parent and seen in its child:

| | `xino=on` | `xino=off` (kept) |
|---|---|---|
| The file's number, parent then child | 20, 2^63 + 20 | 20, 20 |
| The directory's | 15, 2^63 + 15 | made up on each lookup from cold |
| `st_dev` within one sandbox | one | three: directories, lower files, upper files |
| `du -xsk d` | 104 | **4** |
| `find -xdev`, `cp -x`, `tar` and `rm --one-file-system` | right | right |

`xino=on` is tidier, but the high bit cannot be avoided: overlayfs leaves a lower number alone only if both layers are on
one file system, or if the number has high bits already, which ext4's never do. A wrong `du -x` is the smaller harm.

## Keeping numbers apart
With `xino=off`, only `st_dev` tells an upper file from a lower one of the same number, and in the child it no longer would.
So a tree carries its highest number, and attaching writes the next one to ext4's `inode_goal`. The upper layer is formatted
with enough inodes above that; unused ones are holes. If a file gets a low number all the same, capture moves it above all
others: it changes once, and never collides. That happens only when a sandbox has used up the numbers above the tree's
(at least 327,680 on a disk of 10 GiB), when the tree's pass 16 million, or when sysfs is read-only.

We feared that allocating from one place would be slow, since ext4 without a journal steps over recently freed inodes.
Unpacking and deleting a repository of 2,000 files twice took 815-854 ms against 687 natively, overlay included.

`TestRandomGenerations` compares every file's number in parent and child, over about 15 generations a run.

## What cannot be kept
- `st_dev`: the kernel hands it out at each mount.
- Directories' numbers. They also change within one sandbox's life, when the kernel drops a directory that nothing is using.

So a program that remembers a directory's device and number across a fork will find them changed. GNU `rm -r`, `find` and `du`
do that when they climb out of a deep tree, so a capture waits for them ([zdtm.md](zdtm.md)).
A block image would keep directories' numbers, but not `st_dev`.
