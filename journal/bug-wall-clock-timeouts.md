# A pause fires timeouts on the wall clock

**Ids:** KN-13. It is open.

**How it shows.** A timeout that a program counts on the wall clock fires across a pause.

**Cause.** The wall clock is real, and a pause interrupts nothing.

**Test.** Expected to fail:
- `test_a_wall_clock_timeout_that_a_pause_fires_is_not_scored` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [parity.md](parity.md).
