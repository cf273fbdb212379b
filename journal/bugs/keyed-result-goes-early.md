# A keyed command's result went after four minutes

**Status.** Fixed.

**Ids.** RD-8. **Found by** the independent check of 81adfa8a.

**How it showed.** A replay within a key's ten minutes was `Interrupted`.

**Cause.** Results went stale after the time that a client's own retries take.

**Fix.** One whose caller chose the key stays fresh for ten minutes. A host that is short of room for results still drops them, with that error.

**Test.** `TestAKeyedResultLastsAsLongAsItsKey`. The wait was not repeated on a cluster.

**Cost.** Such output stays in the spool for longer.
