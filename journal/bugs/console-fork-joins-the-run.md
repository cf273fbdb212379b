# The console's fork joins the run that it looks at

**Status.** Fixed.

**Ids.** WB-5. **Found by** the independent check of afa1f0ce.

**How it shows.** With a fork of one of a run's 12 rollouts open, `forkyard ls -l run=r1` lists 13. Each look also leaves a snapshot with the run's labels, for an hour.

**Cause.** The snapshot of `openRollout` (`internal/gateway/console/static/detail.js`) and the fork of `openFork` (`terminal.js`) inherit the labels.

**Fix.** Both calls take the inherited labels off, and the snapshot is deleted with the fork.

**Test.** `TestConsoleAddsNothingToARun`, in `test/e2e/console_bugs_test.go`.

**Cost.** None is known.
