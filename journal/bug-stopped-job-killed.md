# A restore kills a stopped job

**Ids:** ST-10. It is open.

**How it shows.** A restore kills a stopped process whose group has a zombie.

**Cause.** `endOrStop` (`process/tree_restore.go`) does both in one pass. If the stop comes first, the zombie's exit orphans the group, and the kernel sends it `SIGHUP`.

**Test.** Expected to fail:
- `test_a_stopped_job_survives_beside_a_zombie` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`

**Fix.** None has been tried yet.
