# A label, or a list of two halves, passed `--no-open-egress`

**Status.** Fixed.

**Ids.** GD-5. **Found by** the independent check of afa1f0ce.

**How it showed.** A sandbox or a container with the label `forkyard.build` got open egress, and so did `["0.0.0.0/1", "128.0.0.0/1"]`.

**Cause.** A caller's label counted as proof of a build, and only a prefix of no bits as open.

**Fix.** A build's step says so in a field, which neither the Python SDK nor E2B's or Docker's layer passes on. A list is open once it adds up to an eighth of IPv4, or of IPv6's global addresses.

**Cost.** `forkyard image build` of afa1f0ce is refused on such a cluster.

**Limit.** The field is still a claim by the caller. That gives a holder of the API key nothing new, as a build runs any command with open egress. Holders of a Docker or sandbox token cannot set it.

**Test.** `test_an_operator_can_forbid_open_egress`.
