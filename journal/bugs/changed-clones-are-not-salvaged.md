# A sandbox with a changed clone had none of its files salvaged

**Ids.** DIS-2, DIS-8. **Found by** the independent check of 8c5bf625.

**How it showed.** Forks had updated an inherited SQLite database, and were querying it when their daemon was killed. `resume(salvaged=True)` was `Invalid`, for an I/O error. So it was for a file of 2,200 MiB with every other page changed.

**Cause.** The originals go with lazyfs, so a salvage can read no block that a [clone](../cloned-files.md) still shares. It read some all the same.
- It read changed blocks through the page cache, where an unfinished read leaves large folios that span both kinds of block, and fail whole.
- It asked about only the first 16,384 extents of a file, was told of only the first 2^18 unchanged runs, and read the rest.

**Fix.** A salvage writes the disk back, and reads a clone's changed blocks with `O_DIRECT`. Every capture asks about all extents, a gibibyte at a time, and charges the answers to its budget.

**Not taken.** Giving the image server its originals again would make a salvage fetch data that it only needs to refer to.

**Tests.** `TestASalvage/ReadsAClonesChangesPastFailedReadahead` got the I/O error without the fix, and `TestAllThatIsUnchangedIsReportedHoweverScattered` only 262,144 runs. No test has over 16,384 extents.
