# `download` joined two versions of a file

**Ids:** CL-19. **Partly fixed.**

**How it showed.** A file of over 4 MiB that was replaced whole during a download arrived as parts of both versions, 8 or 9 times in 10.

**Cause.** Each piece was a call of its own, which opened the path again.

**Fix.** A download is one stream, as `read` is, and the host keeps the file open for it.

**Still open.** If that stream is cut by a fault or a pause, the SDKs and the gateway carry on at the same offset of whatever then has the name. A fix needs the file's identity
in the protocol, and an inode number is not enough, as ext4 uses those again at once.

**Test.** `test_a_file_that_is_replaced_meanwhile_is_copied_whole`, which failed without the fix. For what is open, `test_download_does_not_join_two_versions_across_a_cut`
in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py) is expected to fail.

**Cost.** None known.

**Attempts to break it.** A reviewer who did not write the fix tried six downloads of a directory with a file of 20 MiB that was replaced without a break. Each had one version.
