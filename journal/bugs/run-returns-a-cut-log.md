# docker-py's `run` returns a part of the output when a gateway dies

**Status.** Open.

**Ids.** CW-8. **Found by** the check of fa0a53cc.

**How it showed.** Behind a balancer, the gateway with the log's stream was killed. `containers.run` returned the first line, and raised nothing.

**Cause.** As for DK-1, docker-py takes a cut stream for a whole one. Its `wait` went through another gateway.

**Fix.** None was built. `wait` could fail if a log that was followed has neither a reader nor a receipt. But a client that closes such a stream on purpose looks the same unless its gateway says so in time, and would fail on a healthy cluster.

It has no marked test.
