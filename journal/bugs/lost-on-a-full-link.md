# Sandboxes were lost on a full link

**Ids:** LD-3. **Found by** the independent check of afa1f0ce.

**How it showed.** 48 sandboxes each read 8 cold MiB over a link of 1 MiB/s. Bytes never stopped, and 23 to 34 were lost.

**Cause.** lazyfs and the pager wait 15 s at a time, so that they notice a reader's death. They took that for a failure, and ended the sandbox after three minutes of it, although the fetch was only waiting for one of the cache's 32 slots.

**Fix.** Both count with `cache.Waiter`. The three minutes run from a fetch that has really failed, or while the store has given that cache no byte at all.

**What was not enough,** on paper. If only a failed fetch started them, an outage would end a sandbox after five minutes, and after two more for each 32 fetches before its own.

**Cost.** A chunk that the store never answers, while it answers others, ends its sandbox after four minutes in place of three and a quarter.

**Test.** `TestOnlyAFailingStoreEndsAReader`, which failed without the fix. It also holds silence and errors to their three minutes. The pager has no test of its own for this.
