# A return to a periodic save reset a download, and that was scored

**Status.** Fixed.

**Ids.** RE-6. **Found by** the independent check of 3375b683.

**How it showed.** After a crash and a `resume`, a command ended with `ConnectionResetError`, and no `Interrupted`.

**Cause.** The save was captured as a snapshot is, whose caller has chosen its moment.

**Fix.** The saved copy gets the interruptions, the marks and the waits on the wall clock, as a pause's does. The running sandbox gets none.

**Test.** `test_a_connection_that_a_periodic_save_lacks_is_not_scored`, in `bugs/test_ends_of_commands.py`.

**Cost.** None.
