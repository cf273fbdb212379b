# A sandbox is displaced again and again

**Ids:** KN-36. **Found** before 20b9ba7, whose review listed it.

**How it showed.** A sandbox whose open files do not fit a host is moved again and again.

**Cause.** Only the host that displaced it remembers its size, and even that one asks for no more than `DiskLow` of free disk.

**Fix.** A pause writes into the record what a restore will copy. A resume carries that, and any host asks for room for it and for pausing it again, or refuses. Siblings with much of it
resume in smaller groups. The chunk cache gives way to such a resume, and nobody is moved or kept waiting for one that could never fit.

**Test.** `TestAHostDoesNotTakeBackWhatItMustDisplaceAgain` (internal/host/policy), which failed without the fix, and on a real host `TestAResumeIsRefusedWhereItsOpenFilesDoNotFit` in [test/bugs/open_files_test.go](../../test/bugs/open_files_test.go).

**Cost.** Records and `HostBatch` have `open_file_bytes`. A fork does not know the size, so a child can still be moved once.

**Attempts to break it.** No independent check has tried yet.
