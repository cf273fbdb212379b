# A gateway of 4cffd5c6 ignores a newer client's options

**Status.** Open.

**Ids.** OT-6. **Found by** the independent check of afa1f0ce.

**How it showed.** Behind such a gateway, `files=`, `shell()`, `update(labels=)`, `save_every=` and the check of `key=` succeeded and did nothing.

**Cause.** It drops fields that it does not know, and clients do not ask whether those were understood.

**Fix.** None yet. Such a gateway [cannot run beside this build](../cluster-level.md#only-neighbouring-releases-mix) any more, so it takes a new client and a cluster that has not been upgraded at all.
Clients could refuse a reply that has neither `Forkyard-Ticket` nor `Forkyard-Mux`. That comes after the first call has acted, misses afa1f0ce, and would refuse 0.2.0 behind a proxy that drops those headers.
They could ask for `Status` first and read its top level, which costs every client a call that reads etcd. Neither was built.

**Expected to fail:** `TestAnOldGatewayDropsNoOptionInSilence`.
