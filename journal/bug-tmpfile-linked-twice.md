# An `O_TMPFILE` that has had its name can be given another

**Ids.** CHK-17

**How it showed.** In the random test of files (seed 571054148). Such a file was linked and then unlinked. After a pause a second `linkat` succeeded, where Linux says `ENOENT`.

**Cause.** Probably that a restore goes by the descriptor's flags. They do not show that the file's one link has been used.

**Fix.** Open.

**Test.** Expected to fail, in [test_twins.py](../sdk/python/tests/bugs/test_twins.py): `test_a_temporary_file_is_linked_only_once`.
