# A backup that was tried out beside its cluster harmed that cluster

**Ids:** OT-1, OT-5, OT-7. An independent check of afa1f0ce found them, and the check of 81adfa8a OU-3 and OU-5. [OP-3](host-from-a-drill.md) is their sibling.

**How it showed.** On the real bucket, a drill's `fsck` let its janitor collect all that had been saved since the backup (OT-1), and one resume made the real cluster declare a restore and end every sandbox (OT-5).
With no bucket at all, a drill's gateway destroyed real sandboxes and ran commands in them (OT-7).
After the first fix, a drill took the bucket as soon as the real janitors or their etcd fell silent (OU-5), and its `fsck` was answered by a real janitor (OU-3).

**Cause.** A backup has the cluster's id and its hosts' addresses, and nothing asked whether the original was still alive.

**Fix.**
- A restored cluster puts no mark, witness or pack, and collects nothing, until `forkyard fsck --take-over`. A plain `fsck` still reports, and says so, as `status` does. Only a store that is behind the backup, or the one in `up`'s own directory, needs no such word.
- Even then it first puts a claim in the store and waits 5 s (`ledger/store_claim.go`). Each janitor looks for one every second, and objects if it is of a later era than its own.
  It needs no etcd for that. An objection fails the take-over, and nothing tries again.
- A gateway calls none of the hosts and janitors that etcd listed at its start until it has seen one of them renew there (`gateway/own_hosts.go`).

| Other options | Why not |
|---|---|
| Janitors leave a sign of life in the store all the time | In a bucket with versions that is tens of thousands of them a day. |
| Watch the marks for motion | An idle cluster raises one only every 30 s. |
| The claim alone, which was the first fix | A cluster that is only silent cannot be told from one that has gone. |

**Cost.** Nothing runs after a restore until its operator has given that flag, which takes 5 s. A janitor makes one more request of the store each second. A gateway starts up to 1.5 s later.
One that starts while etcd takes no writes serves no running sandbox until it does.

**Limits.** None of this helps if nothing shows the drill that it is a restore: etcd has the same id, and there has been no save or collection since the backup.
If the real cluster is stopped, no cure is possible: its own restart finds the same bytes in etcd and in the store, and must run unasked. `TestADrillFromAFreshBackupCollectsNothing` is expected to fail.
If it runs, it raises a mark every 30 s, so the backup is younger than that. Two cures for this were worked out, and not built, as a mistake in either declares a restore in a healthy cluster:
- A janitor that finds no earlier member renewing could first claim the store. That adds 5 s to each start after a crash, and a janitor whose etcd is silent cannot tell a drill's claim from its own successor's.
- etcd's log begins again at a restore, so a mark could note its index. But a member that lags behind a load balancer shows the same, and copied disks show nothing.

A drill still revokes the real hosts' terms in the store once, so for up to 20 s they could not ride out a loss of etcd.

**Test.** `TestADrillOnTheRealStoreHarmsNothing`, which failed without the fix.
The check's script for OT-5 now ends undecided, as it needs the drill's resume to succeed.
`TestADrillOnTheRealStoreCollectsNothingWhileNoJanitorObjects` and `TestADrillsFsckIsNotAnsweredByTheRealJanitor` failed without the second fix. A stall of the real etcd was not run.
