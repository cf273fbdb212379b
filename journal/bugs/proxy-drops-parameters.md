# E2B's port proxy drops parameters of a query

**Ids:** GK-5. An independent check found it. It is fixed.

**How it showed.** `/run?z=1&cmd=ls;pwd&a=2` reached the sandbox's server as `/run?a=2&z=1`, with no error. So it was with `like=100%`. The headers `X-API-Key`, `X-Access-Token` and `X-Forwarded-For` were dropped too, though their values were the program's and not ours.

**Control.** The same query arrives whole through `forward`, and a query with neither sign through E2B.

**Cause.** Go's `ReverseProxy`, when it has a `Rewrite`, removes each parameter that has a semicolon or a bad escape, and sorts the rest. It removes `X-Forwarded-For` too. We remove the other two headers, whatever they hold.

**Fix.** The proxy copies the query as it came. It removes `X-API-Key`, `X-Access-Token` and `Authorization` only if they hold one of this gateway's keys, or anything in the form of our tokens.
`Forwarded` and `X-Forwarded-For`, `-Host` and `-Proto` are still removed, as a load balancer would tell the sandbox the trainer's address in them.

**Test.** `test_a_query_reaches_a_port_unchanged_through_e2b` in [test_ports_and_input.py](../../sdk/python/tests/bugs/test_ports_and_input.py), which failed without the fix, and `TestOnlyOurSecretsAreKeptFromAPort` in the gateway.

**Cost.** A key that this gateway does not know, such as one that was retired, now reaches the sandbox if a caller sends it to a port. E2B's SDKs send none there.

**Attempts to break it.** Another independent check saw odd queries arrive whole. But a key now reached the port if its header had other words too (GL-6). Each word is now looked at, which `TestOnlyOurSecretsAreKeptFromAPort` covers. By reading, one that is quoted, encoded or behind a semicolon still passes.
