# Faults were scored in Harbor's tasks of several steps, and under Inspect's `--score-on-error`

**Status.** TK-16 is an explicit error: the provider refuses `--no-sandbox-cleanup`, and `FORKYARD_KEEP_SANDBOXES=1` keeps sandboxes after the check. Inspect passes that setting to no method that runs in time, so the provider reads it from its caller's frame; the pinned release's test guards that. What follows is how it stood before.

**Ids:** TK-15, TK-16. An independent check found it.

**How it showed.** A fault in a task's second step left the trial the mean of the others, as a valid reward. A step's timeout that a pause had used up was scored as 0. With `--score-on-error`, Inspect scored a sample that a fault had failed.

**Cause.** Harbor keeps a step's exception in that step's result, and writes a step's timeout nowhere. Our provider for Inspect did nothing once a sample had an error.

**Fix.** Stopping the environment of such a task raises its fault, which Harbor makes the trial's. The provider sees the timeout pass through `with_default_user`. Inspect's scores are set to NaN in that case too.

**Test.** `test_a_steps_timeout_after_a_pause_leaves_no_valid_reward` and `test_a_scorer_that_never_calls_the_sandbox_scores_only_fair_samples`, which failed without the fixes.

**Cost.** A fault after the last step's verifier also costs the trial its reward. With `--no-sandbox-cleanup` nothing of ours runs at a sample's end, so a fault that the solver has caught is still scored.

**Still open.** That last case. One row of `test_a_fault_that_the_solver_has_caught_is_not_scored` in [test_rewards.py](../../sdk/python/tests/frameworks/test_rewards.py) is expected to fail, under `make known`.
It was left so, as only a hook could run then, and Inspect calls hooks in every evaluation on the machine, whatever its sandbox.

**Attempts to break it.** An independent check reran the three first scripts. No fault left a valid reward or a score, but for the case of `--no-sandbox-cleanup` above. Otherwise the change was only read.
