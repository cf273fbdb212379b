# A program took half of an upload to its port for the whole

**Ids:** TC-7. An independent tester found it.

**How it showed.** A gateway died during an upload through a forwarded port. The program read a clean end after 1,000 of 2,000 bytes, and exited with 0.

**Cause.** The gateway and the host passed on any end of the stream as the end of the data.

**Fix.** Only the client's own end of data is passed on so. Any other resets the connection. `forkyard forward` does the same towards its client.

**Test.** `test_an_upload_to_a_port_that_is_cut_does_not_look_whole`, which failed without the fix.

**Cost.** A server sees a reset where a proxy drops an idle connection. Its command is not `Interrupted`, as a host cannot tell a dead gateway from a client that has gone.
