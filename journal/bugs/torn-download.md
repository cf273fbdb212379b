# `download` joined two versions of a file

**Ids:** CL-19. **Found by** the review of 20b9ba7.

**How it showed.** A file of over 4 MiB that was replaced whole during a download arrived as parts of both versions, 8 or 9 times in 10.

**Cause.** Each piece was a call of its own, which opened the path again.

**Fix.** A download is one stream, as `read` is, and the host keeps the file open for it.

A stream that is cut by a fault or a pause carries on with the length and the CRC of what the caller has, and the host reads those bytes again. If they differ the call is `Interrupted`.
An inode number would not do, as ext4 uses those again at once, and a file that has only grown still reads.

**Test.** `test_a_file_that_is_replaced_meanwhile_is_copied_whole` and `test_download_does_not_join_two_versions_across_a_cut`, which both failed without their fixes.

**Cost.** `ReadFile` has three new fields. The host sums what it sends, and after a cut reads the file's beginning again.

**Attempts to break it.** An independent review tried six downloads of a directory with a file of 20 MiB that was replaced without a break. Each had one version.
Two more cut reads of 100 MiB and over by a pause, and meanwhile replaced, appended to, truncated or removed the file. Each gave one version of it, or an error.
