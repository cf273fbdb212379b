# Many reads at once cost a host its sandboxes

**Ids:** HS-5. **Found by** the independent check of afa1f0ce.

**How it showed.** 2,016 reads of 1 MiB at once took the daemon of a host of 2 GiB to over 1,000 MiB. It stood still, its term ran out, and all 64 sandboxes were lost.

**Cause.** Each read made a piece of 1 MiB before it waited for anything, and an archive two. No pool counted those, nor a directory's entries, nor the thread that a call has while it waits for the store.

**Fix.** `files.Host` has a pool for each.
- A read sends pieces of 1 MiB while there is room, and else of 16 KiB.
- Listings and archives are charged for entries as they read them, and wait outside the gate.
- Each sandbox may have one call in the kernel, and all share 128 more.

**What was not chosen.** If reads waited for large pieces, a few callers that do not take theirs would stop every read on the host.

**Cost.** Reads in a burst send up to 64 times as many messages. A listing takes the gate once for each 128 entries.

**Test.** `TestReadsAtOnceShareTheirHostsMemory`, which failed without the fix.
