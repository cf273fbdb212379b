# A sandbox can have its own doing called a fault

**Ids:** SEC-13, KN-7. It is open.

**How it shows.** An ordinary pipeline that waits in `splice` cannot be paused, and gets `Unavailable`. The ways with memory are [fixed](bug-earned-memory-faults.md).

**Cause.** A pipe's reader
waits for the lock that the splicing writer holds, and cannot stop (`process/stop.go`).

**Test.** Expected to fail:
- `test_a_pipeline_that_waits_in_splice_can_be_paused` in [sdk/python/tests/bugs/test_pauses.py](../sdk/python/tests/bugs/test_pauses.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [earned-excuses.md](earned-excuses.md).
