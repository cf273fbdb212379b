# A snapshot's key gave a state that had been undone

**Status.** Fixed.

**Ids.** RD-17. **Found by** the independent check of 81adfa8a.

**How it showed.** After a rollback, `exec(key=K)` ran anew, and `snapshot(key=K)` gave the undone turn's snapshot.

**Cause.** The id comes from the sandbox and the key alone.

**Fix.** A repeat follows the sandbox's line of snapshots back. If that passes the key's by, it is `AlreadyExists`. A generation in the id would take a second snapshot for each key that is replayed, of a later state.

**Test.** `test_a_key_gives_no_snapshot_of_what_was_undone`, in `bugs/test_keys_and_branches.py`.

**Cost.** After a rollback or a loss, a repeat reads each snapshot that is newer.

**Attempts to break it.** The check of 6788ef8b found EB-1: a snapshot of a paused sandbox's last save was taken for a repeat, so `forkyard fork` failed after any rollback. Those are no longer judged.
It also found EB-4: where a snapshot of the line had been deleted, nothing told.

**EB-4's fix.** From level 3 on, a record keeps one span of time that holds all that its rollbacks have undone. Where the line is broken, a key whose snapshot lies in that span is `AlreadyExists`.
That can refuse a state which was not undone, between two rollbacks. A list of exact spans would grow without bound in a tree search. `test_a_key_gives_no_undone_snapshot_once_the_rollbacks_own_is_deleted` failed before.
