# Outages counted towards a life

**Status.** Fixed.

**Ids.** OU-6, OU-13. **Found by** the check of 81adfa8a.

**How it showed.** A sandbox was destroyed while the store was away, if the gateways had been away before, or if its host was reading nothing.

**Cause.** A host took its waits from the time since the end by the wall clock, which included what the janitor had left out. And it knew of an absent store only from its own reads.

**Fix.** The janitor says for how long it has counted the life as over, and the host takes its waits from that. A host that has sandboxes probes the store each second.

**Cost.** One small read a second for each host. An outage that both the janitor and the host see is given back twice.

**Limits.** A snapshot's time to live, which nobody can renew, still runs while the store is away.

**Tests.** `TestAnOutageOfGatewaysMakesUpForNoOtherWait`, `TestAnAbsentStoreUsesUpNoLifeOnAHostThatReadsNothing`. The check's own scripts were not kept.
