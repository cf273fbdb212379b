# Recovery in Go and in Python had drifted apart

**Ids.** SDK-4 and SDK-10. They are fixed. **Found by** the independent check of 8c5bf625, and the last three rows by a review of its design.

| How it showed | Cause | Fix |
|---|---|---|
| SDK-4: in Go, a read that was open during a recovery gave `NotFound` after 33 s. | Only changes were registered as open. | Every call of a handle goes through `Sandbox.during`. |
| SDK-10: a `Recover` whose context ended spoilt the recovery for good. | The shared replay ran under its first caller's context. | It runs in a goroutine of its own. `Destroy` removes a new sandbox that no caller has been given. |
| After a fork that was undecided, calls could get `NotFound`. | Both clients forgot that there might be a new sandbox. | They remember it. |
| Python refused a replay for good after `update(network=)`. | A flag was never cleared. | The handle's next snapshot or pause clears it. Go has no such call, and sees a raw one as another handle's. |
| Python forgot writes after 12 MiB. | It counted base64. | It counts the bytes. |

Both still know a missing sandbox from a missing file by the words "there is no sandbox". Taking every `NotFound` for a loss would be wrong for as long as a fork is undecided.

**Cost.** Each call of a Go handle makes a context. Python's history may take a third more memory.

**Test.** `TestRecoverNeedsProof/OfOpenReads` and `OfACallerThatHasGone`; `test_a_network_that_was_closed_before_the_save_is_no_obstacle`, which failed without the fix; and the cases of 16 MiB in [losses.json](../../client/testdata/losses.json).
