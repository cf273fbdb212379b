# A grader that reads an inherited database is always `Interrupted`

**Ids.** DIS-5 and DIS-9. Both are fixed in part, and **open** (class D). **Found by** the independent check of 8c5bf625.

**How it showed.** 60,000 look-ups in a SQLite file of 300 MB take 0.6 s if it is opened read-only. They took 8 to 14 s, of which over half counted as lost, if it was opened for writing (DIS-5),
or if any sandbox of the host had ever changed the file's mode (DIS-9).

## A file that is open for writing (DIS-5)
**Cause.** Opening a large file for writing [clones](../cloned-files.md) it, and each page that the clone has not cached takes 0.2 ms through the image server. The kernel reads ahead of no random read.
Once a sandbox had a clone, the meter also counted every wait for its disk as lost, even for direct writes to a new file.

**Fix, in part.** A wait for the disk is now put down to a clone only while the store is busy and the disk has a read under way. Random reads are as slow as before.

**A read-ahead was built, and undone** (e36ea319). After 128 waits for pages, the daemon read the clones in use into the page cache, 32 MiB at a time, for as long as the program went on reading.
On a machine at a load of 120, the check's grader then took 1.9 and 2.4 s and lost 0.2, where it took 1.3 s read-only. With one piece for each 256 waits, the pauses between pieces alone had lost 1.4 s.
But the daemon held the file open meanwhile. The check of 36cb4229 removed such a file and wrote another on a small disk, and got a scored `ENOSPC` in 8 of 10 tries (VFI-3).

Opening it only for each `FADV_WILLNEED` would shorten that window, but not close it. The next try should have the host close the file before any write can fail, or lend the disk that file's size while it is open.

## A sibling's `chmod` (DIS-9)
**Cause.** After a `chmod`, a rename or a `touch`, lazyfs stops the kernel from caching the file's attributes, to hear of that sandbox's first write (`lazyfs/watch.go`). All sandboxes share the inode, so each `fstat` of theirs is a request.
The watch lasted until 4,096 other files were watched, so one rollout spoilt a task on that host for every later step.

**Fix, in part.** A watch ends once every sandbox that had changed the file has been destroyed or paused (`lazyfs/unwatch.go`). One that a file call of the API began still lasts as before.

**What is left.** While that sandbox lives, the others are slow. An `O_TRUNC` of such a file asks lazyfs for nothing but the attributes, with the same mask as `fstat`. These ways were thought through, and not built.

| Way | Why not |
|---|---|
| Ending a watch that is asked often, or caching for a moment | A process that maps the file would miss a later `O_TRUNC` and rewrite, which is a wrong answer. |
| Cloning the file at its `chmod` | It would count against `disk_mb`, so `chown -R` of a data set would fail. |
| A permission event of fanotify on that sandbox's upper file | It would end the sharing, and [UC-7](fill-holds-siblings.md) too, whose cause is the same missing request. But such an event cannot be answered with `EINTR`, by which the host calls a copy off. It needs a new way to stop the writer. |

**Tests.** `TestACloneDoesNotTurnASandboxsWritesIntoLostTime` and `TestAChmodSlowsNoStatOnceItsSandboxIsGone`. `TestACloneOfACachedFileIsReadFromMemory` and `TestASiblingsChmodSlowsNoStat` are expected to fail.
