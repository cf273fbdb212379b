# A host gave another cluster's logs

**Status.** Fixed.

**Ids.** OV-6. **Found by** the independent check of 3375b683.

**How it showed.** `yard.logs(labels=)` found a rollout of the cluster that the host had served before, with the same directory.

**Cause.** Nothing there said whose they were.

**Fix.** The cluster's id is kept beside them, and they are dropped if it differs.

**Test.** `TestTheLatestLogsOutliveACrash`.

**Cost.** None.
