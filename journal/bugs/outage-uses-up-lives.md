# An outage of etcd destroyed sandboxes whose owners were renewing them

**Ids:** UO-6, VO-1. Independent checks found them. Fixed; what is called open below, by [one rule](../expiry.md).

**How it showed.** Sandboxes had 30 s to live, and were renewed every 5. etcd was away for 40 s. When it came back, the janitor destroyed up to all 16 before their owners' waiting renewals or pauses got through.

**Cause.** A janitor [ages revisions on its own clock](../clocks.md), which ran on while it could not see etcd.

**Fix.** Of the time between two sightings of etcd, at most two seconds count (`janitor/clock.go`).

**Test.** `TestAnOutageOfEtcdUsesUpNoLife`, which failed without the fix.

**Cost.** Whatever has a time to live outlasts it by the outages that it has seen, and by any time for which the janitor stood still. `expires` does not show that.

**Attempts to break it.** An independent check found that 16 of 16 sandboxes outlived an etcd that was down, and none one that was full, as that still answers reads (VO-1). A look at etcd is now no sighting while nobody renews there.
`TestAFullEtcdUsesUpNoLife` failed before.
Another looked for a life that never ends, with etcd stopped, stuttering, killed or under a `NOSPACE` alarm, and janitors killed or stopped. Every sandbox and snapshot ended, none early, and late by about the fault's length.
A first janitor that stood still for 15 s added 14 s, though a second one ran.

**Still open.** E2B's layer calls a sandbox gone as soon as the wall clock passes its end, since E2B's timeouts are exact. So its `set_timeout` still comes too late. One row of `test_an_outage_of_etcd_uses_up_no_time_to_live` in
[test_operations.py](../../sdk/python/tests/bugs/test_operations.py) is expected to fail, under `make known`. A gateway does not know the janitor's ages.
