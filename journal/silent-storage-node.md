# A silent storage node

**Problem.** Until Ceph gives a node up, which takes about 7 s with our settings, every endpoint waits for it. Forks and saves waited as long. The bar is 2 s for whatever a peer or another name can serve.

## Reads
The host that wrote a pack has kept it. So a read that has been silent for 0.4 s asks all peers whether they have its range, and takes the first answer, theirs or the store's (`store/cache/kept.go`).
That peer is then asked first for the same pack, for 2 s. The store's read goes on, so that lost time is still blamed on the store.

Peers are asked only if the store answers a probe for some other name. In an outage of the whole store, each of 400 hosts would otherwise ask 400 for each read.
So a host that alone is cut off gets no help either, and refuses new work as before.

`TestASilentStorageNode` cuts off each of four nodes in turn, and begins 8 forks onto cold hosts and 8 snapshots in the next 2 s. One run each, with the whole rig on three cores that had other work, and more of it in the first two rounds of the run before.

| | Before | After |
|---|---|---|
| Forks over 2 s, of 32 | 22 | 0 |
| The slowest of each round, s | 18.1, 11.1, 9.6, 6.7 | 1.4, 0.9, 1.6, 1.2 |
| Saves over 2 s, of 32 | 30 | 30 |

## Saves
**They miss the bar on this rig, and nothing was changed.** A write needs all three copies, and a shard of the bucket's index with three more. With four nodes, about one name in 16 avoids a given one, which fits 2 of 32.

A late save of up to 24 MiB is already written again under new names (`host/save/resend.go`). In a simulation of that code, with bursts of 16 saves of one pack and a silence of 8 s:

| Names that hang | As with | Saves over 2 s, of 320: 4 names at most | 6 names |
|---|---|---|---|
| 6% | 100 nodes | 0 | 0 |
| 28% | 20 | 2 | 0 |
| 50% | 10 | 40 | 14 |
| 94% | 4 | 286 | 293 |

Six names gain little, so it stays at four. No real store of over four nodes was tried.

## Left
- A late witness is now [raced by another name](slow-disk.md#witnesses). On four nodes few names avoid the silent one, so most resumes still wait.
- A save of many packs is sent again whole. Renaming only the pack that hangs means rewriting the nodes above it.
