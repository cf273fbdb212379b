# Memory that was freed lazily counted again after a move

**Ids.** RT-1. **Found by** the independent check of afa1f0ce.

**How it showed.** Polars dropped a frame of 200 MB. After a fork, a park, a pause or an offload, a command that fitted the limit was killed.

**Cause.** After `MADV_FREE` a page stays present, and nothing shows a capture that it is dead. It came back as the pager's, which the kernel cannot reclaim.

**Fix.** Every `MADV_FREE` of anonymous memory discards at once, as it already did on a base.

**What is left.** Pages that were freed under an older build still count. So do those that code without stubs frees under a debugger.

**Cost.** The next touch of such a page is a fault. Code without stubs is stopped for each of these calls.

**Test.** `TestMemoryThatWasFreedLazilyStaysFree` in `internal/sandbox`, which failed without the fix.
