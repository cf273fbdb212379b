# After a restore, a handle forked another state

**Status.** Fixed.

**Ids.** OV-1. **Found by** the independent check of 3375b683.

**How it showed.** etcd was restored, and a trainer took `snapshot(key=)` again, of another state. A worker's older handle forked that.

**Cause.** The id comes from the sandbox and the key, and a fork named only the id.

**Fix.** The handle of a keyed snapshot sends its digest with a fork, a graft and a rollback, and gets `NotFound`. An id alone names whatever has it now.

**Test.** `test_a_handle_gets_no_other_state_under_its_id`, in `bugs/test_keys_and_branches.py`.

**Cost.** One more read of etcd for each such handle in a call.

**Attempts to break it.** The check of 6788ef8b found EB-2: such a handle published, or deleted, the new snapshot. Python's handle now reads the record first. Go's has no keyed snapshots.
