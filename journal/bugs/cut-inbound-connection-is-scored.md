# A forwarded connection that we cut is scored

**Ids.** SD-19. **Found by** the independent check of afa1f0ce.

**How it showed.** A command read from a forwarded connection, and its gateway was killed. It ended with the plain exit code 1.

**Cause.** The host closed the connection and noted no harm. Only outbound connections are counted.

**Fix.** If the host's whole connection with the gateway has ended, that is harm, noted before the program sees the reset.
After `SIGTERM` a gateway sometimes cancelled the stream first, which looked like the client's own reset (1 of 3 runs). It now closes its connections to hosts before it cancels anything.

**Cost.** A gateway's restart interrupts a sandbox whose server has kept a connection that its client has closed (EA-7). That looks like a half-close, after which the program's answer would be lost.

**A pause or a park** also resets inbound connections, and at first only their clients heard. We had left that, since counting them interrupts a pause beside an idle kept-alive connection too.
But nothing tells an idle connection from one on which the program is about to read, and a wrong reward is worse than a repeated rollout. So such a reset now interrupts the running commands.
Background jobs get no mark, as every pause of a sandbox with a server and a client's pool would then void its next command. The client sees the reset, and the next result has `connection_cut`.

**Test.** `test_a_connection_that_dies_with_its_gateway_is_not_scored`, `test_a_connection_that_a_pause_has_cut_is_not_scored`, which was the expected failure, and `TestLostTime/SD-19`.
