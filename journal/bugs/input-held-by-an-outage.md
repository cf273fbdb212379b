# A gateway's outage was scored, for input and for a first caller

**Ids.** RD-3 (CY-1), RD-4. **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**How it showed.** A command that waited for its streamed input while the gateway was away was `CommandTimeout` (RD-3). `start` and at once `wait` was `LimitExceeded`, as the command had dropped output that nobody had asked for (RD-4).

**Cause.** Only a wait for a caller to take output counted as lost time.

**Fix.** A command that has had all its input so far is interrupted if its call is cut for over a second with that open, or if a retry of `Input` says that it was held up as long (`held_us`). A repeat of its key by a new call is no such cut. The clients raise `Interrupted` for the lost start of an output if a try had failed before they got through.

**Cost.** Such a command is interrupted even if it was not reading. Clients of afa1f0ce get only the first of these rules. The Go client does not notice a lone gateway that hangs and then answers.

**Test.** The first three in `test_absent_callers.py`, which failed without the fix.

## A fault that breaks no connection
**Status.** Fixed in part.

**Ids.** CW-5. **Found by** the check of fa0a53cc.

**How it showed.** A host was cut off from its gateway for 6 s, or a lone gateway stood still. A command that read streamed input timed out, and that was scored.

**Cause.** The host saw no cut, and no try failed, so none had `held_us`.

**Fix.** An exit says whether the command had wanted input for over a second. If so, a client with an `Input` on its way sends `held_us`, and the host interrupts the command if that was sent over a second before its end.

**Other ways.** Timing every `Input` would interrupt commands on a link that is merely slow.

**Still open.** A command that gets the late input and goes on is not interrupted, though a timer of its own may have fired. Nor is one whose input and end go through different handles, as in E2B's layer, or whose Docker client is the one that is held up.

**Test.** `bugs/test_input_in_stalls.py`. What is open has none.

## The same, if the connection is lost meanwhile
**Ids.** CI-33. **Found by** repeating CW-5's test, in which `forkyard exec` gave 137 in 1 run of 8. The stall is as long as the Go client waits for a ping.

**Cause.** Reading found two, and we do not know which it was. A retry of the input could be answered `Interrupted` just after the exit had left the host, and the client then forgot that input. And a retry of the report replaced its `held_us` with the retry's own short wait.

**Fix.** Both clients remember the input then too, and a retry adds to `held_us`.

**Test.** `TestHeldInputIsReportedAcrossALostConnection` forces both, and failed before. The Python client's two changes have no test of their own.
