# A lapsed run's sandboxes expired before the cluster had paused them

**Ids.** PLN-1, PLN-6. **Found by** the check of 8c5bf625 on the control plane.

**How it showed.** Of a failed trainer's 192 sandboxes with `ttl=40`, 64 were destroyed while the first 128 were being saved. A second dead trainer's were all destroyed while the janitor waited for the first one's saves.

**Cause.** A time to live stopped only once the host had been asked to pause the sandbox. The janitor asked for 128 at a time, a page at a time, and one run at a time.
The same mistake removed a lapsed run's paused and lost sandboxes a day after their time to live, where the run is kept for a week.

**Fix.** Expiry reads the run's record before it destroys a sandbox. If the lease has lapsed, it gives the sandbox another day instead (`ledger/expiry.go`). This needs no new format.
The janitor also tends each run apart, gives each host all its sandboxes in one call, and cancels those calls when the run is renewed.
We did not hand the pause to the hosts as a hold is, since a trainer that was only slow could then not stop it by renewing.

**Tests.** `test_nothing_expires_in_a_lapsed_run_that_waits_for_its_pause` and `TestALostSandboxOutlivesItsExtraDayWhileItIsHeldOrItsRunIsLapsed`.

**Cost.** A page of expiries takes up to two more reads. A sandbox whose time ran out in a lapse lives for up to a day after its trainer is back, unless it is resumed, renewed or destroyed.
