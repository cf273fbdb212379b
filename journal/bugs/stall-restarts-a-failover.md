# Each stall of etcd of over 5 s begins the wait for a dead host again

**Status.** Open.

**Ids.** LEA-10, REC-6. **Found by** the checks of 8c5bf625 on leases and on the record of clients' requests.

**How it shows.** With the default lease a failover takes 61 s beside one stall of 5.5 s, and 173 s beside five.

**Cause.** After a gap a janitor forgets when it first read the host's beat (`janitor/revoke.go`), as the gap may hide a renewal and a restore of etcd that has forgotten it.

**What was considered.** Counting from the revocation instead is the variant `BUG_COUNT_THROUGH_AN_OUTAGE` of `test/model/leases.pml`, in which two copies run. Comparing revisions misses a backup that was made during the gap.
A safe cure may be that a host which renews after a suspicion takes only the short term until it has cleared its revocations. That changes the protocol, and was neither modelled nor built.
By reading, the janitor already counts through a gap for a host that has extended its lease in the store, which the model does not allow.

**Expected to fail:** `TestAStallOfEtcdDelaysAFailoverOnlyForAsLongAsItLasts`.
