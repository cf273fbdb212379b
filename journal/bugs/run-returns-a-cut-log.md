# docker-py's `run` returns a part of the output when a gateway dies

**Status.** Fixed for a gateway that dies before the `wait` ends. A later death is DK-1.

**Ids.** CW-8. **Found by** the check of fa0a53cc.

**How it showed.** Behind a balancer, the gateway with the log's stream was killed. `containers.run` returned the first line, and raised nothing.

**Cause.** As for DK-1, docker-py takes a cut stream for a whole one. Its `wait` went through another gateway.

**Fix.** The host tells a follower whose gateway has died from one that has closed its stream, and says so to later callers (`Started.follower_cut`). docker-py's `wait` then fails.
A receipt from the gateway was the first idea. But a client that closes such a stream on purpose looks the same unless its gateway says so in time, and would fail on a healthy cluster.

**Cost.** One more call to the host for each such `wait`. Every later one fails too, though an inspection has the exit code. A pause between the death and the `wait` forgets the cut.

**Test.** `test_a_wait_fails_if_the_gateway_with_the_log_has_died`, which failed without the fix.
