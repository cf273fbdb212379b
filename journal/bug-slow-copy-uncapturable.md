# A slow copy is called Uncapturable

**Ids:** KN-14. It is open.

**How it shows.** A snapshot that meets a slow first write to an inherited file is refused as the program's doing.

**Cause.** `process/freeze.go` waits for the gate for a fixed time, however well its holder is getting on.

**Test.** Expected to fail:
- `test_a_slow_copy_is_not_called_uncapturable` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [soak-and-review.md](soak-and-review.md).
