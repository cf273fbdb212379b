# After a move, workers can pass the memory limit

**Ids.** US-7. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** Six workers held 384 MiB under a limit of 256 after a pause. Left alone, one is killed.

**Cause.** Paged memory at one address counts once for all processes, whatever it holds (`process/limit.go`), and forked workers allocate at the same addresses.

**Why it stays.** Counting pages by the blob or slot that has them was tried, and undone: it killed workers that were within their limit, in `test_twenty_generations_of_workers_survive_parks`.
The count needs to know which pages were shared; counting each process's would kill workers that do share theirs.

**Test.** Expected to fail, in `make known`: `test_workers_are_kept_to_the_memory_limit` in `sdk/python/tests/bugs/test_unlike_a_container.py`.
