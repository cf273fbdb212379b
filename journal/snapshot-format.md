# The snapshot format

The bytes are in [docs/snapshot-format.md](../docs/snapshot-format.md). Figures are from `go test -bench` in
`internal/chunk` and `internal/snapshot` at 418ca80, on a 32-core AMD EPYC VM that other work kept at a load of 4 to 30.
Counts are steady; times are not, so all runs are shown.

## Problem
Opening a snapshot must not depend on its depth; compaction must move bytes under live forks without changing what a
snapshot is; and the collector must know what each snapshot holds. Others show the traps. qcow2 walks its chain. E2B
stores a whole merged map in each snapshot, and those took about 80% of its heap. restic indexes every chunk at about 62
bytes each, which would be 30 GB for 300,000 sandboxes that dirtied 100 MiB.

## Decisions
**Path-copied trees, with locations beside the hashed content.** Nothing walks ancestors and there is no index. Saving
and compaction are one operation, `Rewrite`, which copies chunks out of chosen packs and re-points the nodes above them.
Locations are outside the hash, so they get a checksum: otherwise a flipped bit in a cache would look like a damaged store.

**Every link lists the packs below it.** So a root's list is exact without a walk, the ledger checks a commit by itself, the
collector reads only etcd, and `Rewrite` skips subtrees with nothing to move. The price grows with depth:

| 128 MiB heap, 1,000 pages changed in | 1 snapshot | 1,000 snapshots |
|---|---|---|
| Root, in etcd | 354 B | 17,016 B |
| Requests to open it cold | 1 | 1 (tested at depth 200) |
| Requests to open it and read 4 random pages | 5.0 | 8.3 to 8.9 |
| Stored by the last one-page snapshot | | 39 KB |

Opening is flat, but **reading is not**: deep in a chain each 4 MiB of heap has its node in a different pack, which costs
one more request at first touch. A working set fetches those at once, and compaction gathers them. Copying all of the
heap's nodes into each snapshot would cure it too, but would add them to the smallest save; we did not build that.

**A hash says whether it names a leaf or a node.** A sandbox chooses its files' bytes, so it could otherwise write a file
equal to a node, and anything that shares by hash would confuse the two.

**Data first, then nodes in one run, each after its descendants.** A link carries the length of that run (`Lead`), so one
request brings a node and up to 256 KiB below it. The state and all nodes of a 32 MiB heap and 600 files take at most 2
requests (`TestColdReadsTakeFewRequestsAndFewBytes`). Fetching whole small packs was the other candidate, but a pack
may hold 32 paused sandboxes.

**BLAKE3.** We expected SHA-256 to win on a CPU with SHA-NI. MB/s, three runs:

| | 4 KiB | 64 KiB |
|---|---|---|
| BLAKE3 (AVX-512) | 1,443 to 1,708 | 3,206 to 3,582 |
| SHA-256 (SHA-NI) | 1,361 to 1,588 | 1,283 to 1,411 |

**Capture writes scratch packs; compression and upload come later.** How to write them, for 128 MiB, in two sittings of
alternating runs:

| | Capture, ms | Kernel CPU of the whole benchmark, s |
|---|---|---|
| One file, parallel `pwrite` (f620c09) | 74, 75, 77 | 6.1, 6.1, 6.2 |
| One file, behind a mutex (3bfc344) | 92, 94, 95 | 2.9, 3.1, 3.4 |
| The same, second sitting | 89, 132, 198 | 2.2, 4.0, 5.4 |
| Up to 8 files, a mutex each (kept) | 30, 37, 41 | 2.0, 2.1, 2.6 |

The wrong guess was that writes to different offsets of a file run in parallel. Fewer hashing goroutines did not help
either (112 to 127 ms with 2, 4 or 8).

**Strangers share through samples, not an index of locations.** The plan was a host-wide map from hash to location. But
a commit must name a record that holds each borrowed pack, and compaction would make the map stale. So `Lenders` keeps one
hash for each 128 KiB, with a snapshot's name, and the snapshots that match are simply given to `Rewrite` as known, like a
parent. In `TestStrangersStoreTheirPackagesOnce` the first task with a package set stores 2,285,373 bytes and the next
142,618, which is its own heap and directories. Tasks saved at the same moment, or on other hosts, wait for compaction.

## Known weaknesses
- Equal bytes written in different pieces get different hashes, so equal digests prove equal content but not the reverse.
- Chunks are cut at fixed offsets. Inserting a byte in a file stores the rest of it again.
- A chunk stays whole while any page of it is live.
