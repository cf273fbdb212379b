# A janitor with the wrong store lifts the capacity

**Ids:** GO-4. An independent check found it.

**How it showed.** One of two janitors had a slip in its `--store`, and its name came first. With a `--capacity` of 700 MiB on both, snapshots were acknowledged until 1,162 MiB were stored, when the test ended. None was refused.
That breaks P42.

**Cause.** The first janitor does the periodic tasks, even one that knows its store to be wrong. `measure` (`janitor/collect.go`) lists that store without a look at the mark, and tells the ledger that nothing is stored. Hosts' writes then stop counting as reserved.
By reading, nothing is collected in the background either, though the second janitor could. `status` does name the janitor.

**Fix.** A janitor that knows its store to be wrong tells the ledger no size. It leaves the tasks, `gc` and `fsck` to one with the right store, if there is one.

**Test.** `TestAJanitorWithTheWrongStoreNeitherMeasuresNorCollects` (janitor), which failed without the fix. `test_a_janitor_with_the_wrong_store_does_not_lift_the_capacity` in [test_restores_and_quotas.py](../../sdk/python/tests/bugs/test_restores_and_quotas.py) showed the bug, and passes, under `make known`.

**Cost.** `fsck` accepts a copy of the store only once no janitor has the original.

**Attempts to break it.** An independent check ran janitors with the right store, a copy and an empty one, and `status` named the wrong ones. When a running janitor's store turned wrong, it reported 0 bytes for about 15 s, until it had read the mark; that was seen once.
By reading, a wrong store is also measured while a restore of etcd is declared. Neither has a test.
