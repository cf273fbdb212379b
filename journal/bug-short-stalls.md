# Our slowness ends as a timeout

**Ids:** KN-8. It is open.

**How it shows.** Many short stalls, or our low priority for long jobs on a busy host, end as `CommandTimeout` with no lost time reported.

**Cause.** A wait counts only once it has lasted a second (`sandbox/outage.go`). After 4 s of CPU a sandbox goes into the idle class (`host/policy/cpu.go`), and nothing
is charged for that.

**Test.** Expected to fail:
- `test_short_stalls_add_up_to_an_excuse` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`; it depends on timing
- `test_a_long_job_is_not_starved_into_its_timeout` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [lost-time.md](lost-time.md), [long-jobs.md](long-jobs.md).
