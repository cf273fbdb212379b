# After a replay, an uploaded source looked older than what was built before it

**Ids.** VCL-1. **Found by** reading, in the check of 8c5bf625, and then reproduced.

**How it showed.** A caller built a file, changed its source and uploaded that. After `recover(replay=True)` the source was the older one, so `make` would have kept the old build with no error.

**Cause.** An upload keeps its files' times, and whatever a replay writes gets the present time. An upload after the recovery, of a file that was changed before it, had the same fault.

**Fix.** A replay notes when each call had first begun, and when it began again. The new handle presses the times of uploaded files that lie between two calls, in their order, into the wait before the second.
Older files keep theirs. A further recovery inherits these notes.

**A wrong start.** At first all such files got the time at which that call began again. A source and its older target then tied, and `make` kept the target (VCL-1, found by the check of 36cb4229).

**Cost.** A command that prints such a file's time now makes a replay `Diverged` (VCL-5), as one that prints any other file's time does. A recovered handle writes each upload's archive twice. Another handle of the same sandbox has no such notes.

**Test.** `test_a_replay_keeps_an_upload_newer_than_what_was_built_before_it`, and a case of `TestAReplayKeepsCallsAndJobsInOrder`.
