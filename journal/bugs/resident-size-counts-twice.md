# A process's resident size counted pages twice while they were read ahead

**Found by** CI on 3a621ee7, where `ALargeProcessStaysLarge` was shown 89 MiB after an offload, and 77 and 75 MiB a moment later. The code was the same in 8c5bf625. It is fixed.

**Cause.** The size is the kernel's count plus the pages that the pager still has. The second was counted first, or taken from a cache, so a page that arrived between the two was in both. That is inferred from the code and the three figures.

**Fix.** The cache holds only until 2 MiB have arrived. A read counts again afterwards, and is repeated up to seven times if over 2 MiB have arrived.

**Cost.** One more request to the daemon for each read of the size of a process that has over 2 MiB with the pager.

**Test.** `TestPagesThatArriveDuringAReadAreShownOnce` forces the race in the server, and failed before the fix. The cache's part has no test of its own.
