# A list of names allowed any address

**Ids:** SEC-12, KN-44. **Found by** the review of 20b9ba7.

**How it showed.** With some resolvers, such as unbound, a sandbox that may reach only listed names could reach any public address.

**Cause.** `lookUp` (`egress/dns.go`) forwarded the sandbox's bytes, and `learn` took the answers of any reply, even one that echoed the query with an error.

**Fix.** A query for a listed name is packed anew from its question, and only a successful reply to such a query is learnt from. A connection to the resolver over TCP ends when the network is narrowed to names.

**Test.** `TestAnEchoedQueryAllowsNoAddress`, which was an expected failure until the fix, and `TestNarrowingToNamesEndsLookupsOverTCP`.

**Cost.** A query for a listed name loses its EDNS options and its DNSSEC flags.

**Attempts to break it.** An independent review tried an address in the authority or the additional section, two questions in either order, none, upper case, the
response bit, an update, a wildcard name and truncated queries, against a resolver that echoes with success. It held: the address was never allowed.
Another sent 4,500 mutated queries, with records in every section or with two questions, to a resolver that echoes them as a success.
None taught an address.
