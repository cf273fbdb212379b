# A forwarded connection that a fault holds up is scored

**Status.** Fixed.

**Ids.** CW-6. **Found by** the check of fa0a53cc.

**How it showed.** A host was cut off from its gateway for 6 s. A server's own timeout on a forwarded connection fired, and its command ended with a plain exit code 1.

**Cause.** Only the end of a gateway's connection is harm, and a host does not notice a silent gateway for 75 s.

**Fix.** A gateway sends an empty message on each forwarded connection after 250 ms without data (`gateway/beats.go`). When a host has heard nothing for 1.3 s, it suspects harm, and any result that leaves is `Interrupted`.
Once the gateway is heard again, the suspicion becomes harm if the connection was in use: the caller's data arrives within 1.3 s, or the program has sent some. Otherwise it is withdrawn (`host/held_forward.go`).

**Options.**
- *Every silence is harm.* That was the prototype. One stall of a gateway then ruins every rollout that merely has a connection open.
- *Judge only when the gateway is heard again.* The command's timer fires during the silence, and its result can leave through another gateway.
- *One beat for each pair of gateway and host.* It would be cheaper, but a gateway has several connections to a host, and cannot choose which one carries a message.

**Under load.** We had feared that a busy gateway would look silent. One gateway on one core carried 1,000 connections to 8 sandboxes, of which 200 sent an echo five times a second.
Beside them ran 256 loops of `stat`, and 8 of 4 MiB writes. Each row is one run of 30 s, on a shared machine.

| The gateway had | Slowest echo | Commands interrupted |
|---|---|---|
| Its core, and used 0.87 of it | 0.23 s | 0 of 781 |
| 0.13 of a core, beside 8 busy loops | 4.0 s | 308 of 338 |
| 0.05 of a core, beside 32 | 15 s | 82 of 82 |

So a saturated gateway interrupts nothing. One that is starved of its core does, and it then really holds connections for seconds.

**Cost.** 1,000 idle connections take 0.09 of a core in the gateway, and 0.12 in the host.

**Limits.** A gateway sends no beats to a host of 0.2.0, or after the caller's data has ended. A host cannot know of a connection that has yet to reach it, or of trouble between the caller and the gateway.

**Tests.** `test_a_connection_that_its_gateway_holds_up_is_not_scored`, `test_an_idle_connection_loses_nothing_by_a_silent_gateway`, and `TestASilentGatewayHarmsOnlyAConnectionInUse`.
