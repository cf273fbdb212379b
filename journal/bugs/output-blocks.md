# A command waited on its output for a caller that was away, while its timeout ran

**Ids.** CL-2. **Found by** the review of 20b9ba7.

**How it showed.** With its gateway away, or just after a long pause, a command of 2 s that wrote 3 MB ended as `CommandTimeout`, or with 124 under `timeout`.

**Cause.** Its pipe was no longer read once it was 1 MiB ahead, and `stall` was not told. A gateway looked for a resumed sandbox only every 15 s, and the repeated call queued for admission again.

**Fix.** A sandbox's commands run up to 32 MiB ahead (`callers.go`). A wait beyond that is charged to that one command: as `queue` while its caller is slow, and as a fault while it has none or that has taken nothing for 4 s.
The first 20 ms of a wait are free, so that a flood earns no time from a caller that keeps up. A gateway that resumes a sandbox lets its waiting calls go on at once, and a retry is not admitted again.

**Test.** `TestOutputIsKeptForItsCallers`: `ACommandRunsOnWhileItsCallerIsAway`, `WaitingForACallerThatIsAwayIsAFault` and `AHungCallerIsAFaultAndItsRetryGoesOn`. Each failed without the fix.

**Cost.** A command that is over 1 MiB ahead of its caller is slowed to 32 MiB/s. If another gateway resumed the sandbox, a command that writes over 32 MiB before it is found again is interrupted.

**Attempts to break it.** An independent review ran 438 commands of 10 to 400,000 lines, by `exec` and by `start` and `wait`, under random parks, pauses and snapshots. Every byte was right. No gateway was hung.
Under load our own test hung once: of two callers at one offset, the live one could be left behind and the stuck one waited for (`OnlyAStuckCallerIsLeftBehind`).
