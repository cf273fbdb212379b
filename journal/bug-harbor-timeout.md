# Harbor's own timeout after a pause was scored

**Ids.** CL-15, KN-47

**How it showed.** An agent that needed 8 of its 20 s was paused for 17, and got a valid 0.

**Cause.** The provider looked for a pause only if the timeout had cancelled one of its calls.

**Fix.** It also looks once Harbor has written `AgentTimeoutError` into the trial's directory, at its next call and when it is stopped.

**Still open.** Inspect's own time limit, if it passes between calls. That has not been tried.

**Test.** `test_harbors_own_timeout_after_a_pause_is_not_scored`, which was an expected failure until the fix. No test has a separate verifier.
For what is still open, `test_inspects_own_time_limit_after_a_pause_is_not_scored` in [test_rewards.py](../sdk/python/tests/frameworks/test_rewards.py) is expected to fail, in `make known`.

**Cost.** An agent that would have run out of time anyway is not scored either, if its trial was paused.

**Attempts to break it.** Nobody else has tried yet.
