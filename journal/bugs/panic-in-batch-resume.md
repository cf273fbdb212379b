# A batch resume could crash the daemon if one of its sandboxes was waking

**Ids:** HO-15. **Found by** the review of 20b9ba7.

**How it showed.** A nil pointer in `LoadShared`, in a goroutine with no recovery.

**Cause.** A launch publishes its run before that has its processes, and `AwaitWarm` looked without the gate.

**Fix.** It takes the gate to find the run. A panic there, or in `LoadUsualFiles`, ends only that sandbox. The other goroutines that the review named, those of
`prefetch`, `setHold` and `commitStoredLocked`, still have no recovery; nothing is known to panic in them.

**Test.** `TestAwaitingWarmthDuringAWake` (sandbox), which panicked without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried 632 races of a wake, a batch resume and a destroy of a parked sandbox with 54 threads.
Nothing panicked, and every jail was freed.
