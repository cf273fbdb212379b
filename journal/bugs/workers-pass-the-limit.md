# After a move, workers can pass the memory limit

**Ids.** US-7. **Found by** the independent check of afa1f0ce.

**How it shows.** Six workers held 384 MiB under a limit of 256 after a pause. Left alone, one is killed.

**Cause.** Paged memory at one address counts once for all processes, whatever it holds (`process/limit.go`), and forked workers allocate at the same addresses.

**Fix.** Pages are counted by the blob or the slot on disk that has them. A restore compares that sum with the capture's count, and takes the difference to be shared for as long as it runs.
So the count is still too low by what was shared at the capture and has since been written or freed, and no worker is killed for what it shares.

**Test.** `test_workers_are_kept_to_the_memory_limit`, which was an expected failure.
