# fsck in parts cannot outlast etcd's history

**Ids:** PR-14. **Found by** the review of 20b9ba7.

**How it showed.** `fsck` with several janitors cannot finish once listing the store takes over three minutes.

**Cause.** `janitor/fsck.go` hands out the revision only after it has read every record and listed the store.

**Fix.** The revision is handed out before the store is listed. A part that a janitor leaves unfinished is done from the records that the first has read already.
It reads those before it hands anything out: it used to do both at once, and the test then failed about once in 300 runs.

**Test.** `TestFsckOutlastsEtcdsHistory` in [internal/janitor/fsck_history_test.go](../../internal/janitor/fsck_history_test.go), which failed without the fix.

**Cost.** None.

**Attempts to break it.** An independent check read its last change, and ran `fsck` with one janitor on whole and damaged stores, which it reported rightly. Nobody else has tried it with several janitors.
