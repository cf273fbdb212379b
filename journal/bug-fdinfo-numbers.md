# fdinfo has other numbers than stat

**Ids:** KN-30. It is open.

**How it shows.** `fdinfo` and `/proc/locks` have other numbers than `stat`. Pipes and sockets get new ones.

**Cause.** The stubs translate system calls, and not the text of `/proc`.

**Test.** Expected to fail:
- `test_fdinfo_names_a_locked_file_as_stat_does` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`
- `test_a_pipe_or_a_socket_keeps_its_number` in [test_rarer_forms.py](../sdk/python/tests/bugs/test_rarer_forms.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [zdtm.md](zdtm.md), [parity.md](parity.md).
