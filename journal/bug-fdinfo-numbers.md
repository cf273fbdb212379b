# fdinfo has other numbers than stat

**Status.** No cure. From level 2 on the numbers of files differ even without a fork: [stubs-at-exec.md](stubs-at-exec.md#what-is-left).

**Ids:** KN-30. It is open. **Found by** the authors, with ZDTM's `file_locks01`; the review of 20b9ba7 listed it.

**How it shows.** `fdinfo` and `/proc/locks` have other numbers than `stat`. Pipes and sockets get new ones.

**Cause.** The stubs translate system calls, and not the text of `/proc`.

**Test.** Expected to fail:
- `test_fdinfo_names_a_locked_file_as_stat_does` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`
- `test_a_pipe_or_a_socket_keeps_its_number` in [test_rarer_forms.py](../sdk/python/tests/bugs/test_rarer_forms.py), run by `make known`

**Attempts.** The kernel writes that text from the real numbers, which we cannot choose ([KN-18](bug-inode-numbers.md)), and nor can we those of a pipe or a socket. Mounting a file of ours over it was
tried on Linux 7.3. For `fdinfo` the kernel refuses, with `ENOENT`. For `/proc/locks` it works, but processes from before and after a fork read the one file and need different numbers. What remains is a stub at
every `read`, with a parser of that text in assembly. Earlier work is in [zdtm.md](zdtm.md), [parity.md](parity.md).

**Also expected to fail,** under `make known`: `test_the_list_of_locks_names_a_file_as_stat_does` in [test_rarer_forms.py](../sdk/python/tests/bugs/test_rarer_forms.py).

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.
