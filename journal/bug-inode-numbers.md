# Old and new processes see other inode numbers

**Ids:** KN-18. It is open.

**How it shows.** Processes from before and after a fork see different inode numbers, so `ftok` and `tar -g` go wrong. New numbers can exceed 2^63.
An independent tester found that `fakeroot`, whose table goes by those numbers, forgets owners and modes with exit code 0 (TC-5). `test_fakeroot_remembers_an_owner` in [test_directories.py](../sdk/python/tests/bugs/test_directories.py) shows it, under `make known`.

**Cause.** Only processes that were captured get stubs that translate the numbers.

**Test.** Expected to fail:
- `test_old_and_new_processes_agree_on_ftok` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`
- `test_an_inode_number_that_was_recorded_still_holds` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** One try, at the numbers above 2^63, on a bare overlay. With an empty tmpfs as one more layer at the bottom, overlayfs sets bit 62 in place of
bit 63; at the top it does not. But a name in the root then moves to the front of its listing when it is copied up, which breaks a listing that a
restore continues. The stubs of existing saves also look for bit 63, so those would have to be refused. It was not built. Earlier work is in
[device-numbers.md](device-numbers.md), [stubs.md](stubs.md).
