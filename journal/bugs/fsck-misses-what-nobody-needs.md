# After a restore of etcd, `fsck` misses packs that nothing needs

**Ids:** GO-5. It is fixed. An independent check found it.

**How it shows.** A sandbox was resumed, replaced its data and was snapshotted. etcd was backed up. The sandbox was paused, a collection ran, and etcd was restored.
`fsck` failed with "acknowledged data is missing", for packs "which a host runs on". No host ran anything, and a fork of the last saved state was sound on a cold host.
The report names no sandbox, so there is nothing to delete as operations.md says, and collection stays stopped.
That breaks P32, whose sign is that `fsck` reports something missing, and P88.

**Cause.** A record also holds the packs that its sandbox started from (`Running`). `checkView` (`janitor/fsck.go`) asks for those too, even if that sandbox's incarnation is fenced, and nothing can read them again.

**Test.** `test_fsck_after_a_restore_misses_nothing_of_a_sound_sandbox` in [test_restores_and_quotas.py](../../sdk/python/tests/bugs/test_restores_and_quotas.py) failed before. Its control keeps its data.

**Fix.** Such a pack is reported only while its sandbox's host is live, and then with the sandbox's name. The collector still keeps it, so nothing that is deleted has changed.
