# E2B's proxy blames the port for a request that we have cut

**Ids:** CX-18. **Found by** the independent check of afa1f0ce.

**How it showed.** A request to a healthy server was under way when its host was drained. The answer was 502, "port is not open", as for a dead server.

**Cause.** The proxy gives that answer for every error but a loss.

**Fix.** The host says when it has reset a connection itself. The proxy answers 503 for that and for other faults of the cluster.

**Test.** `test_a_request_that_a_drain_cuts_is_not_blamed_on_the_port`.
