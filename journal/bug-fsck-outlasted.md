# fsck in parts cannot outlast etcd's history

**Ids:** PR-14. It is open.

**How it shows.** `fsck` with several janitors cannot finish once listing the store takes over three minutes.

**Cause.** `janitor/fsck.go` hands out the revision only after it has read every record and listed the store.

**Test.** Expected to fail:
- `TestFsckOutlastsEtcdsHistory` in [internal/janitor/fsck_history_test.go](../internal/janitor/fsck_history_test.go), run by `make test`

**Fix.** None has been tried yet.
