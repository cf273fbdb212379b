# Dead TCP sockets came back as something else

**Ids.** ST-5. **Found by** the review of 20b9ba7.

**How it showed.** A probe that had been refused kept a server from the port that it had tried. A reset connection gave `ECONNREFUSED` after
two captures. A read after a write to a closed peer gave `ECONNRESET` in place of the end.

**Cause.** A failed connect whose error had been read was taken for a finished connection, whose stand-in was left in `TIME_WAIT` on the
remote port. A restored reset looked like a refusal. `RESET` did not record that a FIN came first.

**Fix.** A socket that never agreed on SACK was never connected; it is refused again, and its error is taken if it had been. The stand-in of
a finished connection ends it with a FIN and a reset, whose error is cleared, so nothing is left in `TIME_WAIT`. A first form gave it port
1; ZDTM's `socket-tcp-closed` saw that through `SO_PEERNAME`. `TCP_ZEROCOPY_RECEIVE` tells, without taking the error, that a FIN came first.
With unread data a peek tells: the count of `TCP_INQ` takes in the FIN, and that of `SIOCINQ` does not.

**Test.** `keeps_the_errors_of_dead_connections` and `keeps_the_ports_of_dead_connections_free` in `fds/testdata/rare.py`. Both failed
without the fix. So did `keeps_the_end_behind_the_data_of_a_closed_peer` in `fds/testdata/leftovers.py`, which came later.

**Cost.** `TCPSocket` has a new field.

**Attempts to break it.** An independent review tried refused connects in both families, with their errors read and unread
and a server on the port before and after, and 12 kinds of reset connection, through forks and parks. All held. Another tried 70 kB unread behind a reset, which held too.

We ran 171 of ZDTM's tests of sockets, pipes, terminals, timers and files through seven kinds of move. Three `socket-tcp*-closed`
failed, and pass with the present fix, as do the other 33 of TCP.
