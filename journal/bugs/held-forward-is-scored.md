# A forwarded connection that a fault holds up is scored

**Status.** Open.

**Ids.** CW-6. **Found by** the check of fa0a53cc.

**How it showed.** A host was cut off from its gateway for 6 s. A server's own timeout on a forwarded connection fired, and its command ended with a plain exit code 1.

**Cause.** Only the end of a gateway's connection is harm, and a host does not notice a silent gateway for 75 s.

**Fix.** None was built. A host would have to count the silence of the one gateway that carries a connection as an outage of that sandbox. A busy gateway is silent too, so that needs trying under load.

**Expected to fail:** `test_a_connection_that_its_gateway_holds_up_is_not_scored`, under `make known`.
