# We reset an outside connection, and the failure is scored

**Ids:** KN-3, HO-5. It is open.

**How it shows.** A drain, a move or a short fence resets a command's outside connections, and its failure is scored.

**Cause.** `host/stalls.go` resets at the first instant of a fence, and a pause ends the relay. Neither tells the command, and the cause `pause` never interrupts.

**Test.** Expected to fail:
- `test_a_download_that_we_reset_is_not_scored` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [stale-copies.md](stale-copies.md).
