# The janitor deletes packs that an operator has put back

**Ids:** GO-1. An independent check found it.

**How it showed.** A store had over 8,000 packs. A snapshot was deleted and collected, and etcd was restored from a backup that had it, under running roles. `fsck` named the missing packs, and said to restore them from a backup.
They were put back, and `fsck` was clean. Within a minute the janitor deleted them again, and a fork of the snapshot was `Corrupt`.
That breaks P32, P38 and P88.

**Cause.** For a large store, `collectInBackground` (`janitor/collect.go`) remembers what its last 16 turns have deleted. `removeGhosts` deletes any of those that is listed again, even one that can be read. It runs before the mark is checked, and looks at no root.
By reading, turns that fail forget nothing, so this also holds all the while that collection is stopped for the restore.

**Fix.** `removeGhosts` leaves alone a pack that can be read. The next sweep deletes it if no root reaches it.

**Test.** `TestPacksThatArePutBackAfterARestoreAreKept` (janitor), which failed without the fix. `test_packs_that_an_operator_has_put_back_are_kept` in [test_restores_and_quotas.py](../../sdk/python/tests/bugs/test_restores_and_quotas.py) showed the bug, and passes, under `make known`.

**Cost.** A pack whose deletion the store acknowledged but did not make stays for one more collection.

**Attempts to break it.** An independent check restored etcd in the middle of a sweep, put the packs back, and ran `fsck` and `gc`. Nothing was lost.
