# A shared mapping keeps old bytes

**Ids:** KN-16. It is open.

**How it shows.** A shared mapping of an inherited file keeps the old bytes if a `chmod` or a rename comes before the file is rewritten.

**Cause.** A copy-up of attributes alone is not announced (`lazyfs/copyup.go`), and a write that truncates then reads nothing, so the file's readers are never renewed.

**Test.** Expected to fail:
- `test_a_mapping_shows_a_file_that_is_rewritten_after_a_chmod` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** None has been tried since it was listed. Earlier work is in [copy-up.md](copy-up.md).
