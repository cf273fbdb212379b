# Damaged scratch failed every later save

**Ids.** DSK-11. It is open, with no test, for a parked sandbox's memory: its files are lost with it ([trial-restore.md](trial-restore.md#when-a-restore-fails-all-the-same)).

**How it showed.** One byte of a scratch pack was damaged. Every snapshot and pause then said `Corrupt`, though the data was on the sandbox's disk
too.

**Cause.** Each capture of files or memory builds on the last, and a failure kept that.

**Fix.** A capture or an upload that meets a chunk which is damaged, missing or unreadable has the sandbox forget its last capture, and is made once
more. Memory that is only in scratch, as a parked sandbox's is, has no other copy, and its damage still ends the sandbox by name.

**Test.** `TestSandbox/ADamagedCaptureIsNotBuiltOn`, for files and for memory, and `test_damaged_scratch_that_only_the_upload_reads_fails_no_save`.
Both failed with `Corrupt` without the fix.

**Cost.** A save that meets damage which is not in its last capture fails only at its second try.

**Attempts to break it.** A reviewer who did not write the fix read it, and found nothing. They ran nothing against it.
