# The command line dropped errors of its input

**Status.** Fixed.

**Ids.** CI-11. **Found by** the check of 3375b683, by reading.

**How it showed.** With a key that stopped working after the start, `forkyard exec ID -- cat` waited until its timeout, and reported that.

**Cause.** Only `Unavailable` ended the call. Any other failure of `Input` was taken for the command's end.

**Fix.** Every failure ends the call with 125, unless it says that the input is closed, or the command or its sandbox is gone. Python did that already.

**Test.** `TestInputThatIsRefusedEndsTheCall`, in `internal/cli`.
