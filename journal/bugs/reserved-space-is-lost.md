# After a pause, space that an open file had reserved was gone

**Ids.** COR-3. **Found by** the independent check of 8c5bf625.

**How it showed.** A program had reserved 230 of its 256 MiB in a file that it kept open. After a pause or a fork, 1 MiB was used and 26 were free, and filling the file gave `ENOSPC`.

**Cause.** A start expects the restore to write all the blocks that the open files had, and leaves only as much free as there was before. But a save keeps reserved space and zeros as holes, so the restore wrote nothing.

**Fix.** The room that is left is worked out after the restore, and is at least the limit less what the disk really holds (`start.go`). It costs one `statfs` in each start.

**Test.** `TestSpaceThatAnOpenFileHadReservedCanBeWrittenAfterAPause` got `ENOSPC` without the fix.
