# Captures of offloaded sandboxes deadlocked each other

**Ids.** MEM-3. **Found by** the review of 20b9ba7.

**How it showed.** Snapshots of 12 sandboxes at once never ended, nor did any other on the host. Each had an offloaded process with a new child.

**Cause.** A new child's pages wait for its parent's blob in buffers that all captures share. The parent's blob needed the same buffers to read its offloaded pages.

**Fix.** Offloaded pages have a pool of their own, again for the whole host. Its holders wait for no blob, so there is no cycle.

**Test.** `TestCaptureEndsWhileAChildHoldsTheLastBuffers`. Without the fix it hung until its deadline.

**Cost.** Captures together may hold 320 MiB of the daemon's memory, up from 256.

**Attempts to break it.** An independent review paused six offloaded sandboxes and snapshotted six more at once, each with a new child and grandchild. That took 4 s.
