# A watch reports a name of ours for a file that was unlinked and replaced

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids.** CHK-12. It is open. **Found by** our own random test.

**How it showed.** In the random test of descriptors (seed 467093889). A file was open, unlinked, and its name taken by another, as when a log is replaced.
After a fork, a write to the old file gave a watch on its directory an event named `.forkyard-` and a number.

**Cause.** A restore makes such a file under a name of its own, since the real one is taken. The kernel reports the name that a file had when it was unlinked.

**Attempt.** A file gets a name only by having it in its directory, so the restore would have to move the present owner of the name aside and back. On a bare overlay we did that, with
`RENAME_EXCHANGE` and a rename. The unlinked file then had the right name, and the owner a new `ctime`. git and backup tools notice that with no watch at all, so it was not kept.

**Test.** Expected to fail, in [test_twins.py](../../sdk/python/tests/bugs/test_twins.py): `test_a_watch_names_a_log_that_was_replaced_as_before`.

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.
