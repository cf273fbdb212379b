# A hold made a replay `Diverged` while it waited for output or a file

**Ids.** UCN-2. **Found by** the check of 9b7acf00.

**How it showed.** A replay that was waiting for a server's first line, or for a polled file, was held for over a minute. It was `Diverged` every time.

**Cause.** Only the wait for a command's end looked whether the sandbox was paused. The other two went by the trainer's clock.

**Fix.** All three share one limit, which begins again whenever the sandbox is found paused. A read that waits through a hold uses a sixteenth of it.

**Cost.** Up to 16 reads of the sandbox's record for a wait that lasts that long.

**Test.** `test_a_hold_uses_up_none_of_a_replays_wait`, and a case of `TestAReplayKeepsCallsAndJobsInOrder`.
