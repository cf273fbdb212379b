# Old and new processes see other inode numbers

**Ids:** KN-18. It is open.

**How it shows.** Processes from before and after a fork see different inode numbers, so `ftok` and `tar -g` go wrong. New numbers can exceed 2^63.

**Cause.** Only processes that were captured get stubs that translate the numbers.

**Test.** Expected to fail:
- `test_old_and_new_processes_agree_on_ftok` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`
- `test_an_inode_number_that_was_recorded_still_holds` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** None has been tried since it was listed. Earlier work is in [device-numbers.md](device-numbers.md), [stubs.md](stubs.md).
