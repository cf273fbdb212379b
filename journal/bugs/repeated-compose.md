# A repeated `create(compose=, key=)` destroyed the first call's sandbox

**Ids.** CMP-1, class A. It is fixed. **Found by** the independent check of 8c5bf625.

**How it showed.** A trainer made a task with a key and worked in it. A service stopped, and the sandbox was paused. The restarted trainer repeated the call, got `Invalid`, and the sandbox was gone with its pause.

**Cause.** A create is a fork and then `Up`. Only the fork had the key, so a repeat ran `Up` again, and both clients destroyed the sandbox when that failed.

**Fix.** With a key the fork sets the label `forkyard.starting`, and the client removes it once `Up` has succeeded. A repeat runs `Up` only while the label is there, and reads it again before it destroys anything.

| Other ways to know that the start has finished | |
|---|---|
| A key for `Up` | Keys expire, and a trainer may come back days later. |
| The record's last save | A drain or a preemption in the midst of the start saves too. |
| A new field of the record | It could be written only at a new level, so clusters at level 4 would keep the bug. |

**What is left.** A start that a client of 0.3.0 began and did not finish has no label, so a newer client's repeat takes it for finished.

**Cost.** A create with a key reads its record once more and writes it once more, and can have 31 labels of its caller's in place of 32.

**Test.** `test_a_repeat_leaves_a_started_sandbox_as_it_is` in [test_compose_repeats.py](../../sdk/python/tests/test_compose_repeats.py) and `TestARepeatedComposeLeavesAStartedSandboxAsItIs` failed without the fix.
