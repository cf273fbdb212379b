# A background job loses time, and nobody is told

**Ids:** KN-2. It is open.

**How it shows.** A background job loses time to an outage, and nobody is told, so its own timeout can fire.

**Cause.** Only running commands have accounts (`sandbox/stall`), and `sandbox/outage.go` skips sandboxes without one.

**Test.** Expected to fail:
- `test_a_background_job_that_lost_time_is_reported` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [lost-time.md](lost-time.md).
