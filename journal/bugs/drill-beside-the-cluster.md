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

## A copy that nothing shows to be one (OT-1)
None of that helped if etcd had the same id, and nothing had been saved or collected since the backup. This entry used to call that incurable for a stopped cluster, whose own restart finds the same bytes.
That is true of telling the two apart. It is not true of the harm, of which there are two kinds.

| The original is | What the copy did | Fix, from level 4 (`ledger/cold_start.go`, [model](../../test/model/cold_start.pml)) |
|---|---|---|
| Stopped | Collected packs that the original needs. | A janitor that sees no member renew with a checked store locks collection until `fsck --take-over`. |
| Running | Put a mark, which the original took for a restore of its own etcd. That ended its sandboxes. | If etcd lists members that stay silent, the janitor first keeps a claim in the store for 12 s, which names it. A janitor or host whose etcd does not list that name objects. |

The second kind was a surprise. The review's prototype had only the lock, and passed the marked test, but a locked janitor still puts marks for its hosts.

An objection only makes the janitor wait and ask again. Declaring a restore on it would be quicker, but an objector whose etcd is silent cannot tell a copy from its own cluster, and a wrong declaration ends every sandbox.
A host finds the claim with its existing probe, so no role makes a new periodic request. A frozen host does not object, or one host that is cut off from etcd could keep its own cluster from starting.

| Other options | Why not |
|---|---|
| Use the lock of `gc --hold`, as the prototype did | Every backup made under a hold has it, so an operator in a restore test would release it by habit. `--take-over` is already the word that such a test must never be given. |
| Call a start warm if a member that registered before the last mark renews, as the prototype did | A host registers after the mark that it has asked for, so a janitor's restart in the next 30 s would lock a running cluster. |
| Lock only the packs from before the start | The garbage would be bounded, but each further stop needs another stored list. It is worth building if the lock is often left on. |
| Run nothing until the operator's word | A power cut would need a person. |
| Wait for a host to clear a revocation of its term | It needs no change to hosts, but takes over 20 s. |

**Cost.** After a full stop the store only grows until the operator acts, which `status` and `/healthz` show. After a crash of every role, hosts take work about 15 s later. A janitor that starts beside a running cluster marks nothing for up to a second.

**Limits.** If the original has no running janitor and its hosts cannot reach their etcd, the copy revokes their terms, they freeze, and nobody objects. That is exactly what the cluster's own failover must do to hosts that are cut off, so no rule can forbid it.
The copy still deletes nothing.
A drill still revokes the real hosts' terms in the store once, so for up to 20 s they could not ride out a loss of etcd.

**Test.** `TestADrillOnTheRealStoreHarmsNothing`, which failed without the fix.
The check's script for OT-5 now ends undecided, as it needs the drill's resume to succeed.
`TestADrillOnTheRealStoreCollectsNothingWhileNoJanitorObjects` and `TestADrillsFsckIsNotAnsweredByTheRealJanitor` failed without the second fix. A stall of the real etcd was not run.
`TestADrillFromAFreshBackupCollectsNothing` and `TestADrillFromAFreshBackupEndsNoRealSandbox` failed without the third. `internal/janitor/cold_start_test.go` has restarts in turn and a silent etcd, and each run of the simulation ends with a cold start.
