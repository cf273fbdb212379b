# `up` replaced a user's keys, a failed rollback lost its sandbox, and a whole backup goes unnoticed

**Ids:** UO-10. An independent tester found it. The first part is fixed, the second narrowed, and the third open.

**How it showed.**
1. `forkyard up --dir D` and `keygen` wrote over the `key.pem`, `cert.pem` and `ca.pem` that were in their directory.
2. A rollback to a snapshot whose packs were gone failed as `Corrupt`, and so did every later call to the sandbox, which had been sound.
3. With etcd and the store restored together from one backup, a paused sandbox went back with no error.

**Cause.** (1) Only `api-keys` was looked for. (2) A rollback commits, and kills the sandbox, before it reads the snapshot. (3) The [witnesses](bug-restored-etcd.md) go back with the store.

**Fix.** (1) A directory that has one of those files is refused, unless it has an authority of ours too, as after a try that was cut short.
(2) Before the commit the host reads the manifest, and after a restore of etcd looks for every pack. Only damage refuses the rollback.

**What is left.** (2) Damage beyond the manifest, or in one that the host has cached, is found after the commit, and so is a restore that is `Incompatible`. A fix would start the new sandbox beside the old, which needs room for both.
(3) No fix has been tried. Nothing inside the cluster can tell, so an operator would need a command to declare it.

**Tests.** `TestGenerateReplacesNobodyElsesKeys` and `TestARollbackToASnapshotThatHasLostItsPacksChangesNothing` failed without the fixes.
`test_a_rollback_to_damaged_memory_keeps_the_sandboxs_state` and `test_a_backup_of_etcd_and_the_store_together_rolls_nothing_back_in_silence`,
in [test_operations.py](../sdk/python/tests/bugs/test_operations.py), are expected to fail, under `make known`.

**Cost.** One more read of etcd for each rollback. While the store is away, one whose manifest is not cached waits before its commit, and not only after it.

**Attempts to break it.** An independent tester found that `keygen` and `up` refuse a user's file, `keygen` a dangling link too, and that it finishes a try that was cut short.
Of 40 rollbacks beside collections, half of them racing their snapshot's deletion, none was `Corrupt` or left a wrong state. After a restore of etcd, one to a collected snapshot was refused and kept the sandbox's state.
