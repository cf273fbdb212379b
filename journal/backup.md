# A backup that checks itself

**Problem.** The manual's backup was four commands, two of them other tools'. An operator who left out the hold got a copy that [lacked what was compacted during it](bugs/compaction-during-a-copy.md) (OU-4),
and learnt that at the restore. Nothing checked the copy. A restore that left out `--restored` could take handles back in silence.

**Decision.** `forkyard backup DIR` saves etcd, reads the roots from that very file, copies their packs, and runs `fsck`'s own check on the copy alone.
So the lock decides only whether a backup succeeds, and never whether one that has succeeded is whole.

## The lock
| Option | Result |
|---|---|
| The operator's `gc --hold` | A backup would end the operator's hold or another backup's, and one that is killed would stop collection for good. |
| No lock: save etcd again whenever a pack has gone | It need never end in a cluster that compacts all the time. |
| **A key for each backup, under a lease of etcd's** | Chosen. The ledger uses no leases, as they are wrong while a member is frozen. Here a lease that ends early only fails the check. |

The key is in every snapshot that a backup saves, so a lock from before the last restore does not count. It is written at level 3 too: 0.2.0 never reads it,
it expires by itself, and the moment before `raise-level` is when an operator most wants a backup.

## Reading the snapshot
| Option | Result |
|---|---|
| Read the roots from the live etcd, at the snapshot's revision | That revision is compacted within minutes, and the file itself would stay unchecked. |
| Restore it into an embedded etcd | That takes a second copy on disk and a port, and the restored etcd asks for the cluster's logins. |
| **Open the file with bbolt, as a read-only `kv.Store`** | Chosen. It is 70 lines, and the ledger and the janitor's check run on it unchanged. |

The command talks to etcd and the store itself. Through a gateway it would need no flags, but the whole store would cross two of our roles, and an API key would open etcd's users and their hashes.
`up` leaves its addresses in a file, and names only its directory in `env`: a role that was started from the same shell would take `FORKYARD_STORE` for its own.

## The copy shows that it is one
A store with a later mark than etcd's already means a restore. So the copy gets the snapshot's count plus one, and the first janitor declares the restore with no flag.

Deleting what a new snapshot does not need is the one dangerous step: in a cluster's own store it would destroy the newest saves. So the directory must be empty or marked as a backup's,
and a probe that is put there must not show in the cluster's store. That catches an operator who has restored onto the backup itself.

## A second `fsck --restored`
It declared another restore, and so ended every running sandbox. `TestASecondDeclarationOfARestoreLosesNoRunningSandbox` showed that before the fix.

| Option | Result |
|---|---|
| Refuse it while a restore is declared | A passed `fsck` clears that, so the next repeat would still strike. It would also refuse the manual's first command, whenever a janitor had noticed the restore by itself. |
| Skip the declaration in silence | After a true second restore, with hosts that have run on, state would go back unnoticed. |
| **Refuse it while hosts that renew in this etcd run sandboxes, unless it is forced** | Chosen. It also covers the flag given by mistake to a cluster that was never restored. |

With nothing running a repeat is still declared. That loses no state, and gives older handles one more `SandboxLost`.

**Tests.** [backup_command_test.go](../test/bugs/backup_command_test.go). There a first backup copied 48 packs of 163 MiB, and the repeat 10 of 2.4 MiB.
