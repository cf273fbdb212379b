# A power cut during the first start

**Ids:** RS-9. It is open.

**How it shows.** A power cut in the first moments of a new `forkyard up` leaves a directory that cannot start.

**Cause.** The keys' directory is not synced, and keys that are half made are refused. An etcd whose first start was cut short never becomes ready, and the wait for it
has no deadline.

**Test.** Expected to fail:
- `test_a_power_cut_during_the_first_start_leaves_a_directory_that_starts` in [sdk/python/tests/bugs/test_bad_disk.py](../sdk/python/tests/bugs/test_bad_disk.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
