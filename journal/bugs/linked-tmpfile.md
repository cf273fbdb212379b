# An `O_TMPFILE` that had been linked and was still open made a save impossible to restore

**Ids.** DSK-3. **Found by** the review of 20b9ba7.

**How it showed.** `open(O_TMPFILE)`, `linkat`, and a pause or a park before the `close`. Every restore said `not a directory`. Found beside
it: one that was opened with `O_WRONLY` could no longer be linked after its second restore.

**Cause.** `O_TMPFILE` includes the bit of `O_DIRECTORY`, which the restore kept when it opened the file by its new name. And a description
that a restore opens again lacks the flag, by which the next capture knew that the file may be linked.

**Fix.** The restore clears both bits, which also rescues saves that exist. The capture also knows such a file by the kernel's name for it,
`#` and a number.

**Test.** `TestSandboxes/reopening.keeps_temporary_files_that_are_linked` in `fds`. It failed without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried files that were linked and then mapped, renamed or unlinked, opened
with `O_APPEND`, and linked into another directory with the first one removed. All held.
