# A displaced sandbox never expires

**Ids:** PR-15, HO-18. **Found by** the review of 20b9ba7.

**How it showed.** A sandbox that a drain or its host has paused never expires.

**Cause.** `ledger/records.go` drops the expiry of every paused record, displaced or not.

**Fix.** The time to live of a displaced sandbox runs on. A client's pause stops it, even if the sandbox was paused already. A drain now says that a pause is its
own, where a draining host used to take every pause for one: a client's would have expired. Nothing displaced expires until the cluster has had a host
for its time to live, or for an hour, so a night with the hosts off loses nothing. P35 (a paused sandbox never expires) and P36 pull against each other here: a pause that no client asked for is not one in P35's sense.

**Test.** `TestOnlyAPauseThatAClientAsksForStopsATimeToLive` in [internal/gateway/expiry_test.go](../../internal/gateway/expiry_test.go), `TestWhatIsNotRunningOutlivesItsTimeByADay` in the janitor, and `TestADrainedSandboxStillExpires` in `make known`, which failed without the fix.

**Cost.** What a stopped cluster has saved now expires if it is not used for its time to live after the start. `HostBatch` has `displaces`, so upgrade gateways before draining upgraded hosts.

**Attempts to break it.** An independent review tried a pause by label that raced a drain, extending, holding and pausing a displaced sandbox, and a cluster stopped for longer than the time to live. It held.

Such a sandbox is now kept for a day past its time, by [one rule](../expiry.md), and those tests have changed with that.
