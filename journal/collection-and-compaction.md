# Collection and compaction

## Problem
Delete every pack that nothing needs and none that something does, while hosts crash mid-save, with any number of janitors
and no reliance on timers. Then keep stored bytes within 1.3 times the distinct live chunks.

## Collection
Reference counts leak after crashes. Grace periods lose data when a writer sleeps
through them (restic/restic#2715). We trace instead: list the packs, read all roots at one later revision, delete what is listed and not reached.
Records carry their exact pack lists, so this reads only etcd, and the ledger itself refuses a commit that would reach a pack
anew. A cycle rests ten times as long as it took. [Below](#reading-only-what-changed) is how its cost follows what changed.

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
paused or gone. Each janitor keeps the locations of its part's chunks in memory during an `fsck`.

## At 40 and 400 real hosts
The benchmark asks for a whole cycle every 5 s. Each one walked every snapshot, and after the preemption every paused sandbox,
just when the resumes needed the store: at 40 hosts the store's machines were 55% busy while the rollouts were graded, and 12%
once these three changes and the one in [scale-kernel.md](scale-kernel.md) were in.

- A window is surveyed only if its unpinned packs are over a tenth of the pinned ones, or a root is scattered (9c089e3).
- A preemption of 2,000 sandboxes or more is left alone for ten minutes, and a compaction stops when a sample of its paused
  sandboxes has resumed, since its swaps would be refused (301f3e1).
- `forkyard gc` deals a store of over 4 GiB out among the janitors (8add63c). Dealing out windows would have had two janitors
  rewrite one record, as a snapshot borrows packs from older ones on its host. So records are dealt out, by the host on which
  their oldest ancestor was taken. The background compaction is dealt out too, so duplicates between parts stay,
  as those between windows do.
- `fsck` is dealt out in the same parts. They all read one revision, or a snapshot deleted meanwhile could move its descendants from a part
  that has yet to read to one that has. They send back eight bytes of each chunk's hash, for an exact count of live bytes.
  A part that fails is done again by the janitor that was asked. Each part still reads every record and lists the store.

## Reading only what changed
Each cycle read every record, and a `gc` did so twice and listed the store four times. Whatever replaces that must give exactly the roots at
one revision (rule 4). We weighed three ways, and built only the last.

- **A watch** gives the changes, but the collector's safety would rest on etcd dropping none, and a watcher that has fallen behind is caught
  up under a lock that writes take too.
- **A range with a least revision** spares the janitor, but etcd still reads every value, and deletions do not show.
- **Stamps** (639277c). Three letters of its id put a record on one of 32,768 *shelves*. A transaction that writes one also puts its shelf's
  stamp, outside the guards, so that siblings still share a transaction. The collector reads the stamps at its revision, and then the shelves whose stamps differ.

Comparing a stamp's revision is not enough, since a restored etcd gives the same revision to another write; so its value names the transaction.
A binary that does not stamp would make this unsafe. Records therefore have a new version, which such a binary cannot read, and while any shard
has records and no stamp, everything is read every time. (At first that was so while any old record was left, for the sake of such a binary that still ran. No main had one, so that was deleted.) `fsck` always reads everything, and so would notice a mistake here.

With 1,000,000 **simulated** records on 8 cores, one run: the first cycle took 45 s, one after 1,000 more forks of 16 took 2.9 s, and one after
nothing 0.2 s. What remains is a read of up to 32,768 stamps, and one more put for each shelf in a transaction.

Packs have random names, so the new ones cannot be listed alone; names in order of time would send all writes to one partition of some stores.
But an old listing is as safe as a new one. So from 8,000 packs on, the background cycle lists a sixteenth of the store and remembers the rest.
A pack that it knows goes at the next cycle after its last holder; one that it has never seen may wait sixteen. `forkyard gc` lists everything, sixteen slices at once.
`status` lists a store of over 4 GiB only with `--measure`. Failover never read a sandbox's record: it fences the incarnation that they name.

## Deleting in bulk
Heavy tasks at 2,000 a minute would leave about 900 packs a second (computed). The collector sent one request for each, and then rested ten times as long.
It now calls `blob.DeleteAll`, and does not rest after a cycle that has deleted 1,000 or more.

Rounds of a fixed 1,000 would have been simplest, but a restore of etcd is noticed only between rounds, and `TestARestoreEndsACollection` allows a slow store 33 deletions
after one. So a round begins at 32, doubles up to 1,000 while it ends within the interval of that check, and halves otherwise. The rate on a real store has not been measured.
