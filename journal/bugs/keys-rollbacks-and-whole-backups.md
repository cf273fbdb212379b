# `up` replaced a user's keys, a failed rollback lost its sandbox, and a whole backup goes unnoticed

**Ids:** UO-10. An independent check found it. All three parts are fixed; the last section says how, and what no fix can see.

**How it showed.**
1. `forkyard up --dir D` and `keygen` wrote over the `key.pem`, `cert.pem` and `ca.pem` that were in their directory.
2. A rollback to a snapshot whose packs were gone failed as `Corrupt`, and so did every later call to the sandbox, which had been sound.
3. With etcd and the store restored together from one backup, a paused sandbox went back with no error.

**Cause.** (1) Only `api-keys` was looked for. (2) A rollback commits, and kills the sandbox, before it reads the snapshot. (3) The [witnesses](restored-etcd.md) go back with the store.

**Fix.** (1) A directory that has one of those files is refused, unless it has an authority of ours too, as after a try that was cut short.
(2) Before the commit the host reads the manifest, and after a restore of etcd looks for every pack. Only damage refuses the rollback.

**Tests.** `TestGenerateReplacesNobodyElsesKeys` and `TestARollbackToASnapshotThatHasLostItsPacksChangesNothing` failed without the fixes.
`test_a_rollback_to_damaged_memory_keeps_the_sandboxs_state` and `test_a_backup_of_etcd_and_the_store_together_rolls_nothing_back_in_silence`,
in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py), failed until the fixes of the last section.

**Cost.** One more read of etcd for each rollback. While the store is away, one whose manifest is not cached waits before its commit, and not only after it.

**Attempts to break it.** An independent check found that `keygen` and `up` refuse a user's file, `keygen` a dangling link too, and that it finishes a try that was cut short.
Of 40 rollbacks beside collections, half of them racing their snapshot's deletion, none was `Corrupt` or left a wrong state. After a restore of etcd, one to a collected snapshot was refused and kept the sandbox's state.

## The rest
**A rollback restores its snapshot on trial first,** as a capture does (rule 10), while the sandbox runs on. Damage, `Incompatible` and `LimitExceeded` refuse the rollback and change nothing. Any other failure of the trial can pass, so the rollback goes ahead.
A sandbox that has itself started from that very snapshot skips the trial, so a search that returns to one state again and again pays once. [That shortcut has gone since.](rollback-beside-egress.md)
Otherwise it about doubles a rollback: medians of 124 to 144 ms against 55 to 77, in three alternating runs of 30 on an overloaded machine.
The old behaviour had one documented use, which was nearly overlooked: a rollback that fails, and then `resume(or_files_only=True)`, gives the files of a snapshot that does not restore. That now needs `force`.

| Other options | Why not |
|---|---|
| Start the new sandbox beside the old, and then commit | Its programs would run, and reach the network, before the commit: two places at a time. |
| Keep the old one frozen, and undo the commit if the start fails | The generation has risen by then, and the record would have to hold both sets of packs. |
| Read every chunk first | It costs the snapshot's size, where a restore is lazy. |

So a page or a file that is damaged, and that no restore reads, is still found only when a program asks for it, as after a fork. That is an explicit `Corrupt`.

**A whole backup.** Something must lie outside the backup.
- Each host keeps the name of its last witness in its own directory, and shows it with the store's when it starts. It writes that within a second and when it stops, never on the path of a save. One host that has saved anything since the backup is enough.
- If the hosts are new too, only the operator knows: `forkyard fsck --restored` declares it.
- Clients could carry the last save that they have seen. That needs a field in every call and every client, and tells nothing to one that has restarted. It was not built.

A host that comes back late, with a witness that the restored cluster has not passed yet, declares the restore then. Running sandboxes are lost to that, explicitly. `fsck --restored` beforehand prevents it.
