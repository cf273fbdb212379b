# A backup that was tried out beside its cluster harmed that cluster

**Ids:** OT-1, OT-5, OT-7. An independent check of afa1f0ce found them. [OP-3](host-from-a-drill.md) is their sibling.

**How it showed.** On the real bucket, a drill's `fsck` let its janitor collect all that had been saved since the backup (OT-1), and one resume made the real cluster declare a restore and end every sandbox (OT-5).
With no bucket at all, a drill's gateway destroyed real sandboxes and ran commands in them (OT-7).

**Cause.** A backup has the cluster's id and its hosts' addresses, and nothing asked whether the original was still alive.

**Fix.**
- Before its first mark, a restored cluster puts a claim in the store and waits 5 s (`ledger/store_claim.go`). Each janitor looks for one every second, and objects if it is of a later era than its own.
  After an objection the restored cluster puts no mark, witness or pack, and collects nothing. Its `fsck` still reports, and `status` says why it does no more. It tries again until the original has stopped.
- A gateway calls none of the hosts that etcd listed at its start until it has seen one of them renew there (`gateway/own_hosts.go`).

| Other options | Why not |
|---|---|
| Janitors leave a sign of life in the store all the time | In a bucket with versions that is tens of thousands of them a day. |
| Watch the marks for motion | An idle cluster raises one only every 30 s. |
| A flag without which `fsck` lets nothing be collected | Every restore by the released manual would then leave collection off. It would not help OT-5. |

**Cost.** The first resumes after a restore wait 5 s longer. A janitor makes one more request of the store each second. A gateway starts up to 1.5 s later.
One that starts while etcd takes no writes serves no running sandbox until it does.

**Limits.** Only a running janitor of this release objects. A drill on the real bucket while all of them are down cannot be told from a restore.
Nor is a claim made if nothing shows the drill that it is a restore: etcd has the same id, and there has been no save or collection since the backup.
A drill still revokes the real hosts' terms in the store once, so for up to 20 s they could not ride out a loss of etcd.

**Test.** `TestADrillOnTheRealStoreHarmsNothing`, which failed without the fix.
The check's script for OT-5 now ends undecided, as it needs the drill's resume to succeed.
`TestADrillOnTheRealStoreCollectsNothingWhileNoJanitorObjects` shows the part that is open, and is marked as expected to fail.
