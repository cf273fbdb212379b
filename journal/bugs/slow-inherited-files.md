# A grader that reads an inherited database is always `Interrupted`

**Ids.** DIS-5, DIS-9. Both are **open**, of class D. **Found by** the independent check of 8c5bf625.

**How it shows.** 60,000 look-ups in a SQLite file of 300 MB take 0.6 s if it is opened read-only. They take 8 to 14 s, of which over half counts as lost, if it is opened for writing (DIS-5),
or if any sandbox of the host has changed the file's mode (DIS-9).

**Cause.** Opening a large file for writing [clones](../cloned-files.md) it, and each page that the clone has not cached then takes 0.2 ms through the image server. Once a sandbox has a clone, the meter also counts every wait for its disk as lost.
After a `chmod`, lazyfs stops the kernel from caching the file's attributes, to hear of that sandbox's first write (`lazyfs/watch.go`). All sandboxes share the inode, so each `fstat` of theirs is a request.

**No fix has been built.** These were thought through.

| Way | Why it is not enough |
|---|---|
| Counting no wait for a cached original as lost | The grader would still be 20 times slower, and its timeout would now be scored. The reads must get faster first, as by filling a clone's cache in large pieces, charged to its sandbox. |
| Ending the watch with the sandbox that began it | A rollout usually lives while it is graded. |
| Ending a watch that is asked often | A process that maps the file would miss a later `O_TRUNC` and rewrite, which is a wrong answer. |

**Tests.** `TestACloneOfACachedFileIsReadFromMemory` and `TestASiblingsChmodSlowsNoStat` count a reader's waits, and are expected to fail.
