# A long command's result was thrown away as it ended

**Ids.** CL-4. **Found by** the review of 20b9ba7.

**How it showed.** `start`, 70 polls and `wait` gave `NotFound`. An `exec` that ended just after a resume gave `LimitExceeded`, which is scored.

**Cause.** The 64 results that were kept were counted in the order of their starts, and a command with no unsent output passed for one whose caller had been told.

**Fix.** The table records when a result was last sent, and counts in that order (`results.go`). Those that are fresh or unsent are kept, up to 1,024 of each. One that has been forgotten gives `Interrupted`, also to `Attach`.

**Test.** `TestOutputIsKeptForItsCallers/AResultOutlastsManyOthers`, which failed without the fix.

**Cost.** About 1 KiB for each command of the last four minutes, in the daemon and in saves. A host that has too many goes back to 64 of each kind for a sandbox.

**Attempts to break it.** An independent review ran 438 commands of 10 to 400,000 lines, by `exec` and by `start` and `wait`, under random parks, pauses and snapshots. Every byte was right. No gateway was hung.
