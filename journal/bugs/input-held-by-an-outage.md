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

**Test.** `bugs/test_input_in_stalls.py`.

## Input that arrives late, and other clients
**Problem.** A command that got the late input and went on was scored, though a timer of its own had fired. So was one whose input and end went through different handles, as in E2B's layer, or whose Docker client was held up.

**Fix.** Whoever can see a delay tells the host.

| The delay | Who sees it | Outcome |
|---|---|---|
| The gateway stands still, and the input waits in its socket | The gateway. It adds the length of its stall to input that it reads within 1.3 s of waking. | `Interrupted`, for every client |
| The host is cut off from the gateway | The gateway. It pings the host while an input is slow, and reports a silence of 1.3 s. | `Interrupted`, for every client |
| Any other of over 250 ms | Our SDKs. They subtract the host's own time from the call's, and report the sum. | Lost time, which `max_lost` bounds |

A command can end before the report arrives. The client therefore waits at the exit for slow input that is still under way, and takes the host's amended account.
The Go client keeps that state for all its handles together, which covers E2B's layer.

At first the gateway's report of a partition was ignored while some of the late input had yet to enter the pipe, as the command then seemed to have enough. One run of six beside busy loops showed that.
The host now remembers when input last found the command without any.

**Options.** The gateway could interrupt for any input that takes over a second. But a hundred pieces of 4 MiB queue for longer than that on a healthy cluster, and a ping does not.

**Still open.** Trouble between a client and the gateway is only reported, and only by our SDKs: it cannot be told from a slow link.
The gateway's report of a partition can come too late for a client that follows the command through another gateway, if the command ends at once.

**Tests.** `TestGoClient` in test/e2e, `test_input_of_other_clients_that_a_silent_gateway_has_held_is_not_scored` and `test_input_that_is_held_on_its_way_is_lost_time`.

## The same, if the connection is lost meanwhile
**Ids.** CI-33. **Found by** repeating CW-5's test, in which `forkyard exec` gave 137 in 1 run of 8. The stall is as long as the Go client waits for a ping.

**Cause.** Reading found two, and we do not know which it was. A retry of the input could be answered `Interrupted` just after the exit had left the host, and the client then forgot that input. And a retry of the report replaced its `held_us` with the retry's own short wait.

**Fix.** Both clients remember the input then too, and a retry adds to `held_us`.

**Test.** `TestHeldInputIsReportedAcrossALostConnection` forces both, and failed before. The Python client's two changes have no test of their own.
