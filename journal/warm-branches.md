# A branch keeps its repository warm

## The problem
A dentry has one parent, so lazyfs cannot share a directory between trees. A repository lies in its tree's own layer, which one edit makes new. The first `git status` of 4,000 directories took
130 ms in a fork and over 900 in a branch or a resume, all of it requests to lazyfs.

## Options
| | |
|---|---|
| One node for a directory in several trees | Not built. The kernel moves the dentry to whichever parent asked last, and gives `ESTALE` if it cannot get a lock at once. A program could see that. |
| Turn a closed attachment into the new tree, by invalidating what differs | Not built. It cannot help while the parent lives, and a missed invalidation is a wrong byte. |
| Deal subtrees among more layers by a hash | Not built. An edit still cools its share, and every mount pays for the layers. |
| **A relative's own layer as a base, with the difference above it** | Kept: `lazyfs/base.go`. |

## How it works
- The difference is worked out on the host, from the two trees. Nothing is stored, so it works for every earlier save, and for siblings that are resumed together.
- The tree's own layer has the entries that differ, and whiteouts. The order layer has all the names of each merged directory, so listings keep their order.
- [disk.md](disk.md) rejected this, as the child would read packs that it does not hold. So a tree is a base only if the child reaches all its packs. Collection goes by packs, and nothing else had to change.
- A base has no base. Later generations differ from the same one, until their changed directories have 4,096 entries.

## Results
`BenchmarkIdle/repository`, f053c213 and the change in turn, on 5 cores of a VM beside five other clusters. Medians of five, in ms, for three runs each.

| | Fork | Branch | Resumed |
|---|---|---|---|
| Before | 133, 129, 129 | 918, 946, 895 | 963, 955, 916 |
| After | 143, 134, 129 | 124, 134, 116 | 147, 148, 124 |

The slowest of each five resumes still took 457 to 756 ms, and one branch 409. So did the slowest fork before the change, at about 700. The cause was not found.

## What it costs, and leaves
- A merged directory shows a link count of 1, as it did in the sandbox that changed it. Without a base it shows the stored one. So that count can now differ between hosts.
- A branch starts cold if it no longer reaches one of its relative's packs, as when it has replaced everything in a small one. Lifting that needs the base's changed directories kept in memory, and its other locations closed.
- A tree that has gained its first extended attribute is on another mount, and starts cold once.
