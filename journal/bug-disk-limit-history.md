# The disk's limit depends on history

**Ids:** KN-35. It is open.

**How it shows.** `ENOSPC` depends on history: a fork or a resume can get up to three times the limit. `O_DIRECT` shows a program the host's full disk.

**Cause.** The limit is the size of the upper layer, which is new after a restore. A file that is being written back keeps its room after it is deleted.

**Test.** Expected to fail:
- `test_a_fork_has_no_more_room_than_its_parent` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [soak-and-review.md](soak-and-review.md).
