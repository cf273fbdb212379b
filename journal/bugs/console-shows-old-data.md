# The console shows old data as current

**Status.** Open.

**Ids.** WB-3. **Found by** the independent check of afa1f0ce.

**How it shows.** With the cluster, the gateway or the janitor stopped, everything stays "live". A hung gateway gave no message in 60 s. After etcd had stalled for 8 s, the count of paused sandboxes was wrong for 79 s. An open dialog says "live" after its host's death. The problems that `forkyard status` lists never show.

**Cause.** `request` (`internal/gateway/console/static/api.js`) has no timeout. `page.js` shows neither the data's age nor the status's problems, and does not refresh an open dialog. `survey.go` rests ten times as long as its last survey took, stall included.

**Likely cure,** not tried. Give refreshes a timeout, mark what is old (the survey has `at`), show the problems, and refresh the dialog. Set the survey's rest by the number of records that it read.

**Test.** `TestConsoleSaysThatItsGatewayHangs`, in `test/e2e/console_bugs_test.go`. It has the hung gateway alone.
