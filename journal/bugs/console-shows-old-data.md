# The console shows old data as current

**Status.** Fixed.

**Ids.** WB-3. **Found by** the independent check of afa1f0ce.

**How it shows.** With the cluster, the gateway or the janitor stopped, everything stays "live". A hung gateway gave no message in 60 s. After etcd had stalled for 8 s, the count of paused sandboxes was wrong for 79 s. An open dialog says "live" after its host's death. The problems that `forkyard status` lists never show.

**Cause.** `request` (`internal/gateway/console/static/api.js`) has no timeout. `page.js` shows neither the data's age nor the status's problems, and does not refresh an open dialog. `survey.go` rests ten times as long as its last survey took, stall included.

**Fix.** A read gives up after 10 s, and the page then dims, and says since when it is old. It shows the status's problems and the survey's time, and refreshes an open dialog. A survey rests by the number of its records.

**Test.** `TestConsoleSaysThatItsGatewayHangs`, in `test/e2e/console_bugs_test.go`. It has the hung gateway alone.

**Cost.** None is known.

**The log of an open dialog** was read only once, so a command that had ended, or whose host was lost, still read "running". It is now read with the facts, and is dimmed with the reason if that fails.
A search with a stray `%` in the address left the page blank. `TestConsoleFollowsTheLogOfAnOpenDialog` and `TestConsoleOpensWithAStrayPercentSign` both fail on 7865d2df.

**Left.** A deleted snapshot cuts the lineage in the tree, in `forkyard tree` too, because a snapshot names only its parent. Storing a snapshot's generation would show that two snapshots of one sandbox are in one line. That was not built.
