# /dev/.shm drops attributes

**Ids:** KN-25. It is open.

**How it shows.** `/dev/.shm` loses its mode and its files' attributes.

**Cause.** `fds/memorydir.go` saves neither.

**Test.** Expected to fail:
- `test_shm_keeps_attributes_and_its_mode` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** None has been tried since it was listed. Earlier work is in [attack-review-3.md](attack-review-3.md).
