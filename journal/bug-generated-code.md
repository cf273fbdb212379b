# Generated code sees other inode numbers

**Ids:** KN-32. It is open.

**How it shows.** Generated or self-unpacking code that calls `stat` sees a file's device and inode numbers change at a fork, with no warning. Mapping over our page of
stubs crashes.

**Cause.** Only ELF files are searched for call sites.

**Test.** Expected to fail:
- `test_generated_code_sees_the_same_inode_number` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`
- `test_a_program_can_map_over_addresses_that_it_has_not_used` in [test_rarer_forms.py](../sdk/python/tests/bugs/test_rarer_forms.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [stubs.md](stubs.md).
