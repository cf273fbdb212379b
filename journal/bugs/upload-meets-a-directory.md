# A rollout decides what `upload` makes of the grader's tests

**Ids.** US-4. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** After `mkdir tests/hard; chmod 0 tests/hard`, an upload leaves that mode, and unittest passes over the failing test. A directory with a test's name makes the upload `Invalid`.

**Cause.** The mode 755 stands for "leave it alone" in every directory of an archive, and only `REPLACE` removes a directory (`files/unpack.go`).

**Why it stays.** No fix has been tried.

**Test.** Expected to fail, in `make known`: `test_an_upload_opens_a_directory_that_the_rollout_has_closed` in `sdk/python/tests/bugs/test_steered_by_a_rollout.py`.
