# Each stall of etcd of over 5 s began the wait for a dead host again

**Ids.** LEA-10, REC-6. **Found by** the checks of 8c5bf625 on leases and on the record of clients' requests.

**How it showed.** With the default lease a failover took 61 s beside one stall of 5.5 s, and 173 s beside five.

**Cause.** After a gap a janitor forgot when it first read the host's beat (`janitor/revoke.go`), as the gap may hide a renewal and a restore of etcd that has forgotten it.
For a host that had extended its lease in the store it made the opposite mistake, and counted through the gap. In a test, that fenced a host with 16 s of its lease left.
Once the model let a host clear its revocation, it showed the same for the short lease: the janitor fenced a host that went on extending through the store.

**Fix.** The store now knows of such a renewal (`ledger/returns.go`).
- Each renewal also reads whether its host has been suspected. If so it gives only 5 s, which no restore is as short as.
- The host then puts an empty object that names the suspicion, and renews again at once. That renewal gives the long lease. With either lease, it clears no revocation before that.
- After a gap a janitor revokes again, and lists the host's folder. Its earlier count stands if that object is not there. For a host of 0.3.0 the count always begins again.

| Other options | Why not |
|---|---|
| Count from the revocation | It is the variant `BUG_COUNT_THROUGH_AN_OUTAGE` of `test/model/leases.pml`, in which two copies run. |
| Compare revisions, or Raft's term | Neither shows a backup that was made during the gap. |
| Take the short lease after any late renewal | Every outage of etcd would shorten every host's lease, just when another is likeliest. |
| Take the janitor's first revocation as the evidence, until the host clears it | A revocation that is still on its way can land after the host has looked. |

**Cost.** A renewal reads one more key, in the same transaction. A host that was suspected, and cannot write to the store, has no more than the rest of its earlier lease or 5 s until it can.
If its machine is suspended again in that time, it loses its sandboxes. With a healthy store, that time is one write and one renewal.

**What is left.** A stall that comes before the host is suspected, which is 6 s after its death, still begins the count again. That adds those seconds to the stall's own length.

**Tests.** `TestAStallOfEtcdDelaysAFailoverOnlyForAsLongAsItLasts` and `TestEachSuspicionOfAHostCountsThroughAStall`.
`TestALeaseThatARestoreHasForgottenIsWaitedOut` replaces a test that demanded the second wait: it makes the renewal and the restore that the wait is for. `TestAShortLeaseIsRevokedAgainAfterARestore` is its like. `test/model/leases.pml` has the rule, and five more planted bugs.
