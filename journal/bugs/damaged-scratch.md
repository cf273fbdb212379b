# Damaged scratch failed every later save

**Ids.** DSK-11.

**Found by** the review of 20b9ba7; the loss of a parked sandbox's files by the check of the promises.

**How it showed.** One byte of a scratch pack was damaged. Every snapshot and pause then said `Corrupt`, though the data was on the sandbox's disk
too. And where the damage was in a parked or offloaded sandbox's memory, the sandbox ended, and its unsaved files went with it though they were intact.

**Cause.** Each capture of files or memory builds on the last, and a failure kept that. A page that could not be had ended the whole sandbox, which frees its disk.

**Fix.** A capture or an upload that meets a chunk which is damaged, missing or unreadable has the sandbox forget its last capture, and is made once
more.

Memory that is parked or offloaded has no other copy. Its damage now kills the processes and keeps the disk (`loseMemory`), whether the wake or the pager
meets it. Every call gets the error that it got before, with the way out: `resume` with `or_files_only` goes on with the latest files, and a plain `resume` goes
back to the saved state, as it did. A host that stops saves the files. Those are read afresh from the disk: an independent check found that building on the last capture
lost them, if an earlier snapshot's scratch was damaged too (BP-5). The test now has such a snapshot, and failed without that.

**Test.** `TestSandbox/ADamagedCaptureIsNotBuiltOn`, for files and for memory, and `test_damaged_scratch_that_only_the_upload_reads_fails_no_save`.
Both failed with `Corrupt` without the fix. `test_damaged_memory_leaves_the_files` damages a park where the wake reads it, a park where only the pager does,
and offloaded pages, and takes both ways out. Without the fix it got the files of the last pause.

**Cost.** A save that meets damage which is not in its last capture fails only at its second try. A sandbox whose memory is lost keeps its disk on the host until it is
resumed or destroyed, and is listed as parked and not as lost.

**Attempts to break it.** An independent review read it, and found nothing. They ran nothing against it.
An independent check reran the first case, which held, and damaged all of a host's scratch under parked sandboxes. One that was never saved, one that had been
paused, a rollback and a host that stopped did right. But a sandbox that had taken a snapshot lost its latest files in six tries of seven (BP-5):
`or_files_only` built on that capture's damaged scratch, succeeded, and the next command was `Corrupt`. With those packs spared, four of four kept their files. That is fixed, and their script now keeps all.
Another check reran that script, and all four sandboxes kept their latest files.
