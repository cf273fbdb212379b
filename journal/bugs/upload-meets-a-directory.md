# A rollout decides what `upload` makes of the grader's tests

**Ids.** US-4. **Found by** the independent check of afa1f0ce.

**How it shows.** After `mkdir tests/hard; chmod 0 tests/hard`, an upload leaves that mode, and unittest passes over the failing test. A directory with a test's name makes the upload `Invalid`.

**Cause.** The mode 755 stands for "leave it alone" in every directory of an archive, and only `REPLACE` removes a directory (`files/unpack.go`).

**Fix.** A directory beneath the destination takes its entry's mode, unless it is like `/tmp`, and the destination is opened to its owner.

**Still open.** One that has a file's name still makes the upload `Invalid`. Replacing it was tried and taken back: afa1f0ce promises that an upload deletes no directory, and its tests hold us to that. Harbor's `/tests` uses `REPLACE`.

**Test.** `TestArchives`, and `test_an_upload_opens_a_directory_that_the_rollout_has_closed`, which was an expected failure.
