# A directory changes its order

**Ids:** KN-29. It is open.

**How it shows.** A directory is listed in another order.

**Cause.** The parent lists new files in ext4's order, and a child by name.

**Test.** Expected to fail:
- `test_a_directory_keeps_its_order` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** None has been tried since it was listed. Earlier work is in [refused-pauses.md](refused-pauses.md).
