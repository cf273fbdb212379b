# Six rare states lost the sandbox

**Ids.** ST-11. **Found by** the review of 20b9ba7.

**How it showed.** Saves never restored with: an abstract name that a client used again; `TCP_FASTOPEN` on a client; a UDP socket connected
to one family and then the other; a message queue over its limit; terminal 127 beside one that had hung up. Urgent data on a Unix connection
that was not yet accepted made even a snapshot end as `SandboxLost`.

**Cause.** A stand-in kept the name. The option cannot be set once connected. An explicit bind made the socket IPv6 only. The limit was set
before the contents. One terminal too many was opened. The capture refused after it had accepted.

**Fix.** The stand-in is filled and closed at once; if descriptors are in flight from it, it does without a name that is taken. The option
is left out. The address is left to `connect`. The limit is set last. The hung-up terminal takes a gap. The urgent stream is read, and sent
again with its mark.

**Test.** One case for each in `fds/testdata/rare.py`. All six failed without the fix.

**Cost.** `Packet` has a new field.

**Attempts to break it.** An independent review tried variants of all six through forks and parks, and every one was
restored. Two differed afterwards. A connection that was not yet accepted lost the abstract name of its closed client, if a
live client had that name too; clients are now bound last. And terminals that had hung up no longer counted towards the 128; each now keeps its number.
`keeps_the_name_of_a_closed_client_that_waits` and `keeps_the_numbers_of_terminals_that_hung_up` in `fds/testdata/leftovers.py` failed without those fixes. Another review found the numbers of three such terminals kept.

We ran 171 of ZDTM's tests of sockets, pipes, terminals, timers and files through seven kinds of move. None failed for this fix.
