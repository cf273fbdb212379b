# Through E2B, Harbor scores what it should not

**Status.** Harbor is [refused](../e2b-refusals.md#the-flag-is-removed), with no flag to allow it, and a short timeout is guarded against a hold. That ends this bug, and its tests through E2B are deleted. What follows is how it stood before.

**Ids:** CL-13, KN-47. **Partly fixed.** **Found by** the review of 20b9ba7.

**How it showed.** Through E2B, Harbor scored our faults as 0 unless it had `strict.yaml`, or if its agent caught the exception. It scores a task of several containers as 0.

**Cause.** No exception of E2B's SDK is in Harbor's table, so it goes on to its verifier. The compose file never reaches us.

**Fix.** A fault sticks. When a call to a sandbox of one of Harbor's templates ends in `Interrupted`, `Unavailable`, `Refused` or `Corrupt`, the gateway destroys the sandbox before it answers. The verifier cannot run, and there is no reward.

**Test.** `test_a_host_that_stands_still_is_not_scored` through E2B without `strict.yaml`, and `test_a_fault_is_not_scored_through_e2b`, which was an expected failure until the fix.
Expected to fail, under `make known`: `test_e2b_does_not_call_a_hold_a_short_timeout` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).

**Cost.** A trial that might have got over a fault is lost, with its sandbox. That includes a refusal, and a pause that reset a job's outside connection.

**Still open.** Both have expected failures in [test_rewards.py](../../sdk/python/tests/frameworks/test_rewards.py).
- **Several containers cannot be told apart.** Harbor sends the steps of the main Dockerfile, the files that those copy, and a hash of the task's directory. Nothing in them says that it has a compose file. The only
  other cure is to refuse all of Harbor's templates.
- **Harbor's own timeout after a pause.** It passes in the trainer, between calls, and the next calls are the verifier's, as after an agent that has finished. We would have to end every trial that is ever paused.
  A command's timeout of under 2.5 s is not guarded either, and a fault that keeps a call from every gateway is not seen.

**Attempts to break it.** An independent review read it, and ran nothing against it.
