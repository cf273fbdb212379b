# A host with the wrong store acknowledged saves into it

**Ids:** TO-1. An independent check found it.

**How it showed.** One host was restarted with a slip in its store's address. It had the image in its cache, looked healthy, and acknowledged a pause. The collector then deleted the sandbox's earlier save,
and once the flag was corrected the sandbox was `Corrupt`.

**Cause.** Only janitors asked whether the store has the mark that etcd knows it to have. Hosts asked only whether it was ahead.

**Fix.** A host asks both (`checkStore` in `host/witness.go`), when it starts and then until it has an answer, and before that opens no upload and resumes nothing. With the wrong store it registers, so that `status` can say why,
and takes no sandboxes. It looks again every second, so an `fsck` that accepts a copy lets it in. A new cluster gets its first mark at once, and not with its first collection.

**Test.** `TestAHostWithTheWrongStoreSavesNothingThere` in [damaged_store_test.go](../../test/bugs/damaged_store_test.go), which failed without the fix.

**Cost.** Two more reads of etcd when a host starts. On a copy of the store that lacks the latest mark, hosts wait for `fsck`, where only collection did. A copy that had the latest mark passed for the store, until [OP-1](earlier-copy-of-the-store.md).

**Attempts to break it.** An independent check reran the first script, which passes. Beside a host with the wrong store, 195 rounds of snapshot, pause, resume, rollback and fork, 42 imports and 61 collections all succeeded.
With the store put back to an older copy, `fsck` named what was missing, and once that was deleted a second one let the host in. Nothing broke it.
