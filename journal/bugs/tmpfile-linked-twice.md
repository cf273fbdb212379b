# An `O_TMPFILE` that has had its name can be given another

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids.** CHK-17. It is open. **Found by** our own random test.

**How it showed.** In the random test of files (seed 571054148). Such a file was linked and then unlinked. After a pause a second `linkat` succeeded, where Linux says `ENOENT`.

**Cause.** A restore goes by the descriptor's flags and the file's name. They do not show that the file's one link has been used.

**Attempt.** A capture would have to read the inode's `I_LINKABLE`, which nothing shows. We looked for a `linkat` that fails in one way for a fresh file and in another for a used one: to a name that
exists, one that is too long, a removed directory and another mount. On a bare overlay each gave the same error for both, and `fstat` and `fdinfo` the same counts and flags. A `linkat` that
succeeds does tell, and uses up the parent's one link. So a restore must guess, and it lets the link be made, as the other guess would lose a file.

**Test.** Expected to fail, in [test_twins.py](../../sdk/python/tests/bugs/test_twins.py): `test_a_temporary_file_is_linked_only_once`.

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.
