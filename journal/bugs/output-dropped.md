# Output that a fault kept from its caller was dropped, and that was scored

**Ids.** CL-1. **Found by** the review of 20b9ba7.

**How it showed.** A command wrote over 128 KiB and exited with 0. After a gateway had hung for 30 s, or a pause, its caller got `LimitExceeded`, which the providers made exit code 137.

**Cause.** Output counted as delivered once it was in the gateway's socket. It was dropped 30 s later or by a pause, a background command got no grace, and the error blamed the sandbox.

**Fix.** A result stays whole for four minutes after it was last sent, and a pause saves it (`results.go`, `handover.go`). A background command that has had a caller is treated as a foreground one,
also after a pause. Bytes or a result that are gone give `Interrupted`, with the exit if it is known, and `api.Uninterrupted` does not wave that through. A background command that
nobody had followed keeps 8 MiB and not 1. Beyond that it gives its tail and its exit with `LimitExceeded`; it drops nothing in its first 3 s, so that `start` and then `wait` is no race.

**Test.** `TestOutputIsKeptForItsCallers`: `SentOutputOutlastsAHungGatewayAndAPause`, `DroppedOutputIsAFault`, `AFollowedBackgroundCommandKeepsItsOutputThroughAPause` and `AnUnfollowedCommandGivesItsTailAndExit`. Each failed without the fix.
`KeyRunsOnce` insisted on the wrong error, and on a result being forgotten while fresh. It now lets the result go stale, wants `Interrupted`, and still counts the runs.

**Cost.** A pause stores recent output, up to the size of the host's pool for each sandbox; what does not fit is lost, as a fault. `Started` has offsets and `cut`, and `AttachRequest` has `cut`.
The saved table has new fields, and older saves are still read.

**Attempts to break it.** An independent review ran 438 commands of 10 to 400,000 lines, by `exec` and by `start` and `wait`, under random parks, pauses and snapshots. Every byte was right. No gateway was hung.
The same review found the changed `KeyRunsOnce` as strict. Another saw that sent output could make a pause fail for memory; it is now left out instead (`SentOutputRefusesNoPause`).
