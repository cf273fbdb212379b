# A failing trainer ended its successor's lease

**Status.** Fixed.

**Ids.** SG-2. **Found by** the independent check of afa1f0ce.

**How it showed.** A trainer hung, another entered its run, and the first was then interrupted. With a short `keep`, all that the second had made was removed beneath it.

**Cause.** A lease had no holder, and each renewal replaced it, also with zero.

**Fix.** A renewal shortens only what its own caller has asked for. Its answer says what the others' part is, and the caller sends that back. If the run has been written since, all of the lease counts as the others'. A trainer that enters a run that has lapsed sets `keep` afresh.
Holders in the record would have needed a new level. Ignoring every zero would have left a failed trainer's sandboxes running for ten minutes.

**Cost.** A caller that does not send `last`, as the SDK of afa1f0ce, still makes the run lapse when it fails, until another trainer's next renewal, but brings no removal forward. Ignoring its zero was tried, and left its sandboxes unsaved (BY-3). What is left of another's lease is by the gateways' clocks, which must agree within three quarters of it.

**Test.** `TestATrainerShortensOnlyItsOwnLease`.
