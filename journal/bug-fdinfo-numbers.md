# fdinfo has other numbers than stat

**Ids:** KN-30. It is open.

**How it shows.** `fdinfo` and `/proc/locks` have other numbers than `stat`. Pipes and sockets get new ones.

**Cause.** The stubs translate system calls, and not the text of `/proc`.

**Test.** Expected to fail:
- `test_fdinfo_names_a_locked_file_as_stat_does` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** None has been tried since it was listed. Earlier work is in [zdtm.md](zdtm.md), [parity.md](parity.md).
