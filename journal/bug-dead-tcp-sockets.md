# Dead TCP sockets came back as something else

**Ids.** ST-5. It is fixed, but for one form with unread data.

**How it showed.** A probe that had been refused kept a server from the port that it had tried. A reset connection gave `ECONNREFUSED` after
two captures. A read after a write to a closed peer gave `ECONNRESET` in place of the end.

**Cause.** A failed connect whose error had been read was taken for a finished connection, whose stand-in was left in `TIME_WAIT` on the
remote port. A restored reset looked like a refusal. `RESET` did not record that a FIN came first.

**Fix.** A socket that never agreed on SACK was never connected; it is refused again, and its error is taken if it had been. The stand-in of
a finished connection ends it with a FIN and a reset, whose error is cleared, so nothing is left in `TIME_WAIT`. A first form gave it port
1; ZDTM's `socket-tcp-closed` saw that through `SO_PEERNAME`. `TCP_ZEROCOPY_RECEIVE` tells, without taking the error, that a FIN came first.
It does so only while nothing is unread, so with unread data the last difference remains.

**Test.** `keeps_the_errors_of_dead_connections` and `keeps_the_ports_of_dead_connections_free` in `fds/testdata/rare.py`. Both failed
without the fix. Expected to fail, in [test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`:
`test_a_closed_peer_still_reads_as_the_end_after_its_data`.

**Cost.** `TCPSocket` has a new field.

**Attempts to break it.** A reviewer who did not write the fix tried refused connects in both families, with their errors read and unread
and a server on the port before and after, and 12 kinds of reset connection, through forks and parks. All held.

The author ran 171 of ZDTM's tests of sockets, pipes, terminals, timers and files through seven kinds of move. Three `socket-tcp*-closed`
failed, and pass with the present fix, as do the other 33 of TCP.
