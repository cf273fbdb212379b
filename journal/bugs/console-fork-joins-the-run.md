# The console's fork joins the run that it looks at

**Status.** Open.

**Ids.** WB-5. **Found by** the independent check of afa1f0ce.

**How it shows.** With a fork of one of a run's 12 rollouts open, `forkyard ls -l run=r1` lists 13. Each look also leaves a snapshot with the run's labels, for an hour.

**Cause.** The snapshot of `openRollout` (`internal/gateway/console/static/detail.js`) and the fork of `openFork` (`terminal.js`) inherit the labels.

**Likely cure,** not tried. Give each inherited label an empty value in both calls, which takes it off. Delete the snapshot when the terminal closes.

**Test.** `TestConsoleAddsNothingToARun`, in `test/e2e/console_bugs_test.go`.
