# Harbor's own timeout after a pause was scored

**Ids.** CL-15, KN-47. **Found by** the review of 20b9ba7.

**How it showed.** An agent that needed 8 of its 20 s was paused for 17, and got a valid 0.

**Cause.** The provider looked for a pause only if the timeout had cancelled one of its calls.

**Fix.** It also looks once Harbor has written `AgentTimeoutError` into the trial's directory, at its next call and when it is stopped.

Under Inspect a scorer need not call the sandbox, so the provider looks when the sample is cleaned up, if its transcript has a time limit. It raises a fault there that the solver had caught, too.
Raising was not enough: with `fail_on_error=False` Inspect still counted the score. So the scores are set to NaN, which Inspect leaves out. Nothing looks if cleanup is turned off.

**Test.** `test_harbors_own_timeout_after_a_pause_is_not_scored` and `test_inspects_own_time_limit_after_a_pause_is_not_scored`, which were expected failures until the fixes, and
`test_a_scorer_that_never_calls_the_sandbox_scores_only_fair_samples`. In CI, `test_a_timeout_between_commands_after_a_pause_is_not_scored` guards Harbor's half, and fails with that fix undone. No test has a separate verifier.

**Cost.** An agent that would have run out of time anyway is not scored either, if its trial was paused.

**Attempts to break it.** An independent review paused an Inspect sample under `time_limit`, `working_limit` and a solver's own `with time_limit`, and held one pause past the limit. None was scored. Harbor's part was not tried.
