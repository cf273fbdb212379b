# A parked sandbox with a full disk and an unlinked file could not wake

**Ids:** CI-2. **Found by** CI, in `TestSandboxes/full_disk`.

**How it showed.** The wake failed with "restoring processes: short write". A park is no save, so the sandbox's processes were lost.

**Cause.** A park frees an unlinked file's blocks, and the wake makes it again on the same disk, under a name. If its directory must grow for that name, the blocks are too few. That this was so in CI is inferred: the forced case gives the same error.

**Fix.** A wake has half of the disk's reserve, and gives it back before any program runs (`Disk.Lend`).

**Test.** `TestSandboxes/full_directory` failed without the fix. It also checks that the disk is still full afterwards.

**Cost.** One read and two writes of sysfs at each wake. Where `/sys` is read-only there is no reserve, and so nothing to lend.

**Attempts to break it.** An independent check filled the disk beside seven kinds of unlinked file, among them 400 with long names, one of 50 MiB and one with 4,000 extents, and parked each sandbox five times, with a pause among those. Four of the seven did not wake at 9cf7d7a. Now all woke with the same bytes, and a write of 4 MiB that itself woke the sandbox got none of the reserve.
