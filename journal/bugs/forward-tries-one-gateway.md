# A forwarded connection tries only one gateway

**Ids:** GK-4. An independent check found it. It is fixed.

**How it showed.** One of two gateways was down. Commands all ran. But one connection through Python's `forward` was closed with no answer every 10 s, for as long as the gateway was down. Its client cannot tell that from a server that has failed; only `.error` says why.

**Control.** With the live gateway alone every connection is answered.

**Cause.** `forward` makes one try at a WebSocket. A gateway that fails is shunned for 10 s, and then gets the next connection. By reading, the Go client's `Dial`, and so `forkyard forward`, make one try too.

**Fix.** Python makes as many tries at opening the WebSocket as there are gateways, and Go's `Dial` does so while it is `Unavailable`. Nothing has been sent by then.
Python tries no other gateway once one has answered that the sandbox is unavailable.

**Test.** `test_a_forwarded_port_outlives_one_gateway` in [test_ports_and_input.py](../../sdk/python/tests/bugs/test_ports_and_input.py), and `TestDialTriesAnotherGateway` in the Go client. Both failed without the fix.

**Cost.** A connection that cannot be made fails only after a try for each gateway.

**Attempts to break it.** Another independent check only read it, and found nothing.
