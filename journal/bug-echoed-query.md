# A list of names allows any address

**Ids:** SEC-12, KN-44. It is open.

**How it shows.** With some resolvers, such as unbound, a sandbox that may reach only listed names can reach any public address.

**Cause.** `lookUp` (`egress/dns.go`) forwards the sandbox's bytes, and `learn` takes the answers of any reply, even one that echoes the query with an error.

**Test.** Expected to fail:
- `TestAnEchoedQueryAllowsNoAddress` in [internal/sandbox/egress/echoed_query_test.go](../internal/sandbox/egress/echoed_query_test.go), run by `make test`

**Fix.** None has been tried since it was listed. Earlier work is in [attack-review-2.md](attack-review-2.md).
