# Neighbours use up a host's connections, and a bystander's refusals are scored

**Status.** Fixed.

**Ids.** CX-14. **Found by** the independent check of afa1f0ce.

**How it shows.** 31 sandboxes on a host have 50 connections each, a fifth of their limit. A further one opens 15. Seven are refused, and its command ends with no `Interrupted`. By reading, DNS queries are dropped and connections to ports refused alike.

**Cause.** Beyond 1,536 of the host's 2,048, a sandbox gets only 8. `countConnection` (`internal/sandbox/egress/network.go`) gives one error for the sandbox's limit and for the host's, and `decide` (`relay.go`) marks no fault.

**Fix.** A refusal for the host's limit is harm, so the commands are `Interrupted`. A connection to a port is `Refused` for it, and not `LimitExceeded`. One sandbox cannot reach that limit alone.

**Test.** `test_a_hosts_shortage_of_connections_is_not_scored`, in `sdk/python/tests/bugs/test_egress.py`.

**Cost.** The host's limit is still 2,048.
