# A file that was mapped again at the same address made a save impossible to restore

**Ids.** DSK-1. **Found by** the review of 20b9ba7.

**How it showed.** A process mapped a file for reading, was snapshotted, and then mapped one for writing in the same place. The next save
was acknowledged, and every restore failed with `permission denied`. The other way round, a reader kept the old bytes after a copy-up.

**Cause.** Both the capture and the copy-up took the open mode from the link in `/proc/PID/map_files`. The kernel keeps that link, with its
mode, for as long as any mapping has the range.

**Fix.** Both use the flag `sh` of smaps, which a shared mapping has exactly when its file was open for writing.

**Test.** `TestSandboxes/mapped_again` in `fds` does it both ways round. It failed without the fix.

**Cost.** A copy-up reads the smaps of each process that has the file mapped shared.

**Attempts to break it.** An independent review mapped one inherited file read-only, unmapped it, and mapped it for writing,
reading and privately through two descriptors; and sealed memfds. It held through forks, a park and two pauses.
