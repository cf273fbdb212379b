# A restored etcd rolls paused sandboxes back in silence

**Ids:** PR-8. It is open.

**How it shows.** After etcd is restored from a backup, paused sandboxes go back to an earlier state with no error.

**Cause.** `declareRestored` (`ledger/mark.go`) voids incarnations only. A record that was paused in the backup keeps its generation, and its packs usually survive.

**Test.** Expected to fail:
- `TestARestoredEtcdRollsNothingBackSilently` in [test/bugs/restored_etcd_test.go](../test/bugs/restored_etcd_test.go), run by `make known`

**Fix.** None has been tried yet.
