# After a move, workers can pass the memory limit

**Ids.** US-7. Fixed. **Found by** the independent check of afa1f0ce.

**How it showed.** Six workers held 384 MiB under a limit of 256 after a pause. Left alone, one is killed. A park and an offload did the same.

**Cause.** Paged memory at one address counted once for all processes, whatever it held, and forked workers allocate at the same addresses.

| Option | Verdict |
|---|---|
| Count pages by the blob or slot that has them | Built, and undone. It killed workers that were within their limit, in `test_twenty_generations_of_workers_survive_parks`, as each process has its own blob of what they shared. |
| Charge what the restore's count falls short of the capture's, and release that as workers let pages go | A prototype passed the test. It needed an allowance for our own pages, without which it killed a worker, and did nothing for offloads. By reading, any write to a shared page would also have released the charge. |
| **Note which pages a process has to itself, while the kernel still knows** | The first fix. It needs no allowance, as it only ever counts pages that did exist side by side. But a child began with no notes, so a page without one had to be taken for a noted page at its address. A pool that had overwritten its parent's heap therefore passed the limit by one copy. |
| **Give those pages a version, which a fork hands on** | Chosen (`process/versions.go`). A page without a version is then certain to differ from one that has a version. |
| **Tell groups apart by the frame numbers in `pagemap`** | Added later (`process/pools.go`), for a parent that forks a pool, overwrites its heap and forks another. The kernel may move a page between the readings of two processes, and the count would then be too high. So a capture reads all of them twice, and passes over a page that has moved in any. |

**Fix.** An offload or a capture reads the exclusive bit of `/proc/PID/pagemap`, and gives the process's own version to the pages that it has written and has to itself.
At a fork the child inherits the versions, and both processes get a new one of their own. A capture stores them in `Area.versions`, from level 4 on. The count takes a page once for each version at its address.
A sandbox with one large process keeps none. The first fix's notes took 25 to 30 MiB of the daemon's heap for 240 such sandboxes.

**Cost.** A capture with two or more large processes reads 8 bytes of `pagemap` for each private page. A sandbox with one does nothing new. It was not timed.

**What is not exact.** In doubt the count is too low. A capture tells at most 64 groups apart, and none if its daemon may not see frames. A save of level 3 has no versions.

**Tests.** `TestSandbox/WorkersOwnPagesCount` failed without the fix after a park, an offload and a pause. It also has the workers read and replace their pages within the limit.
`TestSandbox/AParentsHeapCounts` failed with the first fix after the same three.
`TestSandbox/TwoPoolsCount` fails without the frames after a park and a pause. The last step of `AParentsHeapCounts` had lost its quotes in the shell, so a worker died whatever the count; it is mended, and passes.
`test_workers_are_kept_to_the_memory_limit` was the marked test.
