# A sandbox can have its own doing called a fault

**Ids:** SEC-13, KN-7. It is open.

**How it shows.** A sandbox can earn `SandboxLost` by passing its own memory limit, and `Unavailable` with a huge memfd or a full address space. An ordinary pipeline that
waits in `splice` cannot be paused, and gets that too.

**Cause.** `sandbox/run.go` calls the death of init a loss although it knows whose fault it was. `classify` takes every unknown error for `Unavailable`. A pipe's reader
waits for the lock that the splicing writer holds, and cannot stop (`process/stop.go`).

**Test.** Expected to fail:
- `test_a_pipeline_that_waits_in_splice_can_be_paused` in [sdk/python/tests/bugs/test_pauses.py](../sdk/python/tests/bugs/test_pauses.py), run by `make known`
- `test_a_sandbox_cannot_earn_unavailable` in [sdk/python/tests/bugs/test_pauses.py](../sdk/python/tests/bugs/test_pauses.py), run by `make known`
- `test_a_sandbox_cannot_earn_a_loss` in [sdk/python/tests/bugs/test_pauses.py](../sdk/python/tests/bugs/test_pauses.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [earned-excuses.md](earned-excuses.md).
