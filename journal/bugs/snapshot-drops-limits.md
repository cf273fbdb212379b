# verifiers' `snapshot=` dropped the limits that came with it

**Id.** CZ-5. **Found** by the check of 3375b683.

**How it showed.** With `memory=3`, a program was killed at 2 GiB, and that was its exit code.

**Cause.** The fork was given no limits.

**Fix.** It is given those of the task.

**Test.** `test_a_trial_from_a_snapshot_has_its_own_limits`, in `test_default_limits.py`.
