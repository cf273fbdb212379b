# Writes that waited for the store piled up in the daemon

**Ids:** HS-6. **Found by** the independent check of afa1f0ce.

**How it showed.** 448 writes of 8 MiB into a cold directory met an outage of the store. The daemon grew to over 1,400 MiB and was killed, with all 64 sandboxes.

**Cause.** A body was counted only while it waited for a hold or a wake, and not during the write itself.

**Fix.** A write or an upload of over 64 KiB first takes room in a pool for bodies that are being written. That is one more wait in which its body may be dropped, and sent again by the gateway.

**Cost.** In a burst some bodies cross from the gateway twice. While writes that wait for the store fill the pool, other large writes on that host wait too.

**Test.** `TestWritesThatWaitDoNotPileUpInTheDaemon`, which failed without the fix.
