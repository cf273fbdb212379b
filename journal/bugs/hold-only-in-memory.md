# A hold existed only in its hosts' memory

**Ids.** LEA-1, LEA-6, REC-5. **Found by** the checks of 8c5bf625 on leases and on the record of clients' requests.

**How it showed.** A trainer called `hold` and left `yard.run`, and all its sandboxes and snapshots were destroyed. A worker that called `recover` after `hold` had returned got a sandbox that ran on until it expired.

**Cause.** The end of a run and a recovery looked only at the sandbox's record, which shows a hold once the save has been committed.

**Fix.** From level 5 on a hold is [recorded in etcd](../short-notice.md#recording-a-hold) before it is acknowledged. A recovery, an expiry and the end of a run read that, and the first two fail their transactions if a hold has come since.
At levels 3 and 4 the gateway asks the hosts instead. There a recovery still escapes a hold whose host does not answer, and a held sandbox that is lost expires after a day.

**Tests.** `test_a_run_that_is_left_keeps_what_any_client_has_held` and `test_a_recovery_waits_for_the_resume_of_a_hold_whose_host_has_died` in [test_holds.py](../../sdk/python/tests/bugs/test_holds.py),
and those of `internal/ledger/holds_test.go`.

**Cost.** A new kind of key, and [some reads](../short-notice.md#recording-a-hold). The SDK of 0.3.0 does not ask for pending holds, so it still destroys them as it leaves a run.
