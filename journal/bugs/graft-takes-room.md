# A mounted data set takes a fork's room

**Status.** Fixed.

**Ids.** FS-2, and BA-4, which its first fix caused.

**Found by** the independent check of afa1f0ce.

**How it shows.** With 250 MiB mounted and `disk_mb=64`, replacing one file of 40 MiB gave `ENOSPC` after the third pause.

**Cause.** A graft left `Disk.FirstBytes` as it was, so all of it counted as the sandbox's growth.

**Fix.** It moves that figure by the change in size.

**Test.** `test_a_mount_takes_none_of_a_forks_room` failed without the fix.

**Cost.** None. Forks that afa1f0ce grafted keep their figure.

**Attempts to break it.** The independent check of e42f815f found that files which a graft removed then took room for ever (BA-4). They now undo growth first: `test_files_that_a_graft_removes_give_their_room_back`.
