# Through E2B, verifiers and Inspect score a rollout whose own timeout a pause has used up

**Status.** Inspect is [refused](../e2b-refusals.md#the-flag-is-removed), with no flag to allow it, and a pause that holds up a rollout of verifiers ends it. That ends this bug, and its tests through E2B are deleted. What follows is how it stood before.

**Ids:** UK-14. An independent check found it. It is open, and is to verifiers what [CL-13](harbor-through-e2b.md) is to Harbor. It holds for Inspect's `time_limit` too.

**How it shows.** A rollout had 8 s, and a command of 3 s was held for 9. verifiers gave up the call, and scored 0 with no error. Inspect scored a sample as incorrect that was paused for 8 of its 10 s.

**Cause.** The timeout passes in the trainer. The gateway sees only that a caller has left.

**Fix.** None has been tried. A gateway could end a trial whose caller leaves a command that has lost time. But verifiers and Harbor also leave streams and attach again, so that would end sound trials at every preemption.

**Test.** `test_a_rollout_whose_caller_gave_up_during_a_hold_is_not_scored` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py) is expected to fail, under `make known`.
So is the row for E2B of `test_inspects_own_time_limit_after_a_pause_is_not_scored` in [test_rewards.py](../../sdk/python/tests/frameworks/test_rewards.py).
