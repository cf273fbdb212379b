# After a move, workers can pass the memory limit

**Ids.** US-7. Fixed. **Found by** the independent check of afa1f0ce.

**How it showed.** Six workers held 384 MiB under a limit of 256 after a pause. Left alone, one is killed. A park and an offload did the same.

**Cause.** Paged memory at one address counted once for all processes, whatever it held, and forked workers allocate at the same addresses.

| Option | Verdict |
|---|---|
| Count pages by the blob or slot that has them | Built, and undone. It killed workers that were within their limit, in `test_twenty_generations_of_workers_survive_parks`, as each process has its own blob of what they shared. |
| Charge what the restore's count falls short of the capture's, and release that as workers let pages go | A prototype passed the test. It needed an allowance for our own pages, without which it killed a worker, and did nothing for offloads. By reading, any write to a shared page would also have released the charge. |
| **Note which pages a process has to itself, while the kernel still knows** | Chosen (`process/distinct.go`). It needs no allowance, as it only ever counts pages that did exist side by side. |

**Fix.** An offload takes only pages that no other process maps, so whatever it hands to the pager is noted. A capture reads the exclusive bit of `/proc/PID/pagemap`, and stores the set in `Area.distinct`, from level 4 on.
The count takes noted pages once for each process, and all others once for each address.

**Cost.** A capture with two or more large processes reads 8 bytes of `pagemap` for each written page. A sandbox with one does nothing new. It was not timed.

**What is not exact.** In doubt the count is too low. Pages that a group of processes shares count once beside another group's at that address, and once beside a noted page.
So a pool that has overwritten its parent's heap may pass the limit by one copy of that heap. A save of level 3 has no notes.

**Tests.** `TestSandbox/WorkersOwnPagesCount` failed without the fix after a park, an offload and a pause. It also has the workers read and replace their pages within the limit.
`test_workers_are_kept_to_the_memory_limit` was the marked test.
