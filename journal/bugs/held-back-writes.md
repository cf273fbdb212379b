# A writer that the kernel held back lost time that nobody counted

**Ids.** CG-3. **Found by** a comparison of 7865d2df with the kernel's source. It is fixed.

**How it showed.** On cgroup v2 a sandbox may have dirty pages in proportion to its own free memory, so a large write [goes at the speed of the disk](../cgroup-v2.md#writes-are-throttled-by-the-sandboxs-own-limit).
If neighbours took most of a disk that still did not count as slow, the writer's own timer could fire, and `max_lost` saw nothing.

**Cause.** The meter counted a wait for the disk only while the disk was slow.

**Fix.** A thread that sleeps in `balance_dirty_pages` loses the share of the disk's work that was not its sandbox's own (`meter_disk.go`). The loop device's counts give its own work, and the host's device gives the whole.
That time is in `since_start` and `total`, and `max_lost` sees it. It stops no deadline, so a program gains nothing by writing. A sandbox that has the disk to itself loses nothing: it would wait as long in any container with its limit.
The rule is the same on cgroup v1, where the whole machine's dirty pages hold a writer back.

**Cost.** A disk's counts do not show whether it is saturated. So on a disk with speed to spare, a grader that is held back for seconds beside other writers can be `Interrupted` although they cost it little.
We took that over a wrong score. Where the host's directory has no single device, nothing is counted, as such a disk never counts as slow either.

**Test.** `TestAWriterThatIsHeldBackLosesItsNeighboursShareOfTheDisk` puts a strict limit on the loop device's dirty pages, which holds the writer in the same function on either version. It lost nothing of 4 s without the fix, and 3.7 s with it.
