# Dead TCP sockets come back as something else

**Ids:** ST-5. It is open.

**How it shows.** Dead TCP sockets come back with other errors, and a failed `connect` takes the port that it tried.

**Cause.** A failed connect whose error has been read is taken for a finished connection (`fds/tcp.go`), and its stand-in is left in `TIME_WAIT`. A restored reset cannot
be told from a refusal, and `RESET` does not record that a FIN came first.

**Test.** Expected to fail:
- `test_a_reset_connection_stays_reset` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_a_failed_connect_takes_no_port` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`
- `test_a_closed_peer_still_reads_as_the_end` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`

**Fix.** None has been tried yet.
