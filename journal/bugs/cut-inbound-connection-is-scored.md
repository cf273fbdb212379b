# A forwarded connection that dies with its gateway is scored

**Ids:** SD-19, which is open. **Found by** the independent check of afa1f0ce.

**How it showed.** A command read from a forwarded connection, and its gateway was killed. It ended with the plain exit code 1.

**Cause.** The host closes the connection and notes no harm. Only outbound connections are counted.

**Status.** No fix has been tried. Inbound ones should be counted in the same way.

**Test.** `test_a_connection_that_dies_with_its_gateway_is_not_scored`, expected to fail under `make known`.
