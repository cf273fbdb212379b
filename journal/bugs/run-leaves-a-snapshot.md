# A run left its snapshot of an older sandbox behind

**Status.** Fixed.

**Ids.** RD-15. **Found by** the check of 81adfa8a.

**How it showed.** The snapshot stayed for ever.

**Cause.** A snapshot had the run's label only from its sandbox.

**Fix.** `snapshot` and `exec(snapshot=True)` send the run's label.

**Tests.** `test_a_run_takes_its_snapshot_of_an_older_sandbox_with_it`.
