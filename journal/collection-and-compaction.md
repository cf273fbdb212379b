# Collection and compaction

## Problem
Delete every pack that nothing needs and none that something does, while hosts crash mid-save, with any number of janitors
and no reliance on timers. Then keep stored bytes within 1.3 times the distinct live chunks.

## Collection
Reference counts leak after crashes. Grace periods lose data when a writer sleeps
through them (restic/restic#2715). We trace instead: list the packs, read all roots at one later revision, delete what is listed and not reached.
Records carry their exact pack lists, so this reads only etcd, and the ledger itself refuses a commit that would reach a pack
anew. A cycle reads every record: 23 s for 1,000,000 simulated ones on a loaded machine. It rests ten times as long as it took.
Its cost does not yet follow what changed.

**A restored etcd** would make everything saved since the backup look like garbage. etcd's cluster id can survive a restore,
and revisions can be bumped, so neither is enough. Each cycle raises a count in etcd, reads the roots at that very revision,
and puts an empty object `mark/COUNT` before it deletes. A store ahead of etcd means a restore; one behind is the wrong store.
Hosts notice too, when etcd has forgotten a renewal. A restore voids all incarnations, and either stops collection until
`fsck` finds nothing missing or damaged. So an empty cluster's bucket holds its images and this one empty object.

A host that registered after the backup is unknown to the restored etcd, and so counts as fenced. Keep etcd down for longer
than a term (5 s) when restoring.

## Compaction
It walks snapshots, images and paused sandboxes, counts each leaf's oldest copy as live, and rewrites the most wasteful packs
until waste is a tenth of what is live. One Rewriter serves all, so relatives keep sharing. Each swap is an ordinary commit,
so a wrong plan wastes only time.

For duplicates we could rewrite every pack that has a copy, which needs no new rule but rewrites an image for each page that
equals one of its chunks. Instead the oldest copy stays, and the commit names a record that holds it. In a test of three waves
of tasks that install the same library, 3,620,431 bytes became 1,159,052, for 1,155,481 live.

## Deep chains: a wrong guess
We gathered the small packs of any root that had 32. After `forkyard bench chain`, which keeps all 1,000 links, one collection
had used 7 CPU-minutes and was not done. Most of such a chain's bytes are nodes, and moving any chunk rewrites the nodes above
it in every later link. `BenchmarkDeepChain` (400 links, 455 MB, the tip in 416 packs; one run each, on a heavily loaded machine):

| | time | written | stored after | tip in |
|---|---|---|---|---|
| oldest first (9327968) | 12.2 s | 495 MB | 435 MB | 103 packs |
| newest first | 18.5 s | 585 MB | 490 MB | 33 packs |
| **newest first, only if the nodes are under 32 MiB or a tenth of what is live** (82dad26) | 4.7 s | 0 | 456 MB | 416 packs |

At 1,000 links over 128 MiB, neither of the first two finished in 150 s, set-up included. So a long chain that is all kept
stays scattered. Once old links are deleted their packs are mostly dead, and are rewritten for that reason.

## Limits
Duplicates are found within windows of 8 GiB. Packs that a live sandbox holds cannot be freed, so the 1.3 bound is for what is
paused or gone. One janitor does all the reading, and `fsck` keeps every chunk's location in memory.

## At 40 and 400 real hosts
The benchmark asks for a whole cycle every 5 s. Each one walked every snapshot, and after the preemption every paused sandbox,
just when the resumes needed the store: at 40 hosts the store's machines were 55% busy while the rollouts were graded, and 12%
once these three changes and the one in [scale-kernel.md](scale-kernel.md) were in.

- A window is surveyed only if its unpinned packs are over a tenth of the pinned ones, or a root is scattered (9c089e3).
- A preemption of 2,000 sandboxes or more is left alone for ten minutes, and a compaction stops when a sample of its paused
  sandboxes has resumed, since its swaps would be refused (301f3e1).
- `forkyard gc` deals a store of over 4 GiB out among the janitors (8add63c). Dealing out windows would have had two janitors
  rewrite one record, as a snapshot borrows packs from older ones on its host. So records are dealt out, by the host on which
  their oldest ancestor was taken. Duplicates between parts stay until the background compaction, which one janitor does.
