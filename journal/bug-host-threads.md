# Neighbours use up the host's threads

**Ids:** HO-9. It is open.

**How it shows.** Neighbours that are each within their limit can use up the host's threads, and a bystander's `fork` fails.

**Cause.** `warden/groups.go` sets a hard `pids.max` over all sandboxes. The policy looks at threads only for new sandboxes.

**Test.** Expected to fail:
- `test_neighbours_threads_do_not_fail_a_fork` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`

**Fix.** None has been tried yet.
