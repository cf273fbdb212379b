# `nohup forkyard exec` passed a hangup on

**Status.** Fixed.

**Ids.** CZ-7. **Found by** the independent check of 3375b683.

**How it showed.** Its command ended with 129.

**Cause.** It caught a signal that it had inherited as ignored.

**Fix.** An ignored `SIGHUP` stays so.

**Test.** `internal/cli/testdata/exec.sh`.

**Cost.** None.
