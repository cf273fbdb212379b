# A watch reports a name of ours for a file that was unlinked and replaced

**Ids.** CHK-12

**How it showed.** In the random test of descriptors (seed 467093889). A file was open, unlinked, and its name taken by another, as when a log is replaced.
After a fork, a write to the old file gave a watch on its directory an event named `.forkyard-` and a number.

**Cause.** A restore makes such a file under a name of its own, since the real one is taken. The kernel reports the name that a file had when it was unlinked.

**Fix.** Open, and not tried. A file gets a name only by having it in its directory, so the restore would have to move the present owner of the name aside and back.
That changes its `ctime`, and copies it up if it is inherited, which ordinary programs would notice more.

**Test.** Expected to fail, in [test_twins.py](../sdk/python/tests/bugs/test_twins.py): `test_a_watch_names_a_log_that_was_replaced_as_before`.
