# verifiers scored a timeout that the cluster had used up

**Ids.** CON-4, CON-9. **Found by** the check of 8c5bf625.

**How it showed.** With isolated scoring, a hold while the grader's sandbox started or was staged gave a right solution `ok=True, reward=0`. So did an agent's timeout
that a hold had used up, if it cancelled no call.

**Cause.** The provider watched only `Task.score`, but verifiers' limit on scoring also covers the grader's start, staging and retries. And the last check of the agent's
sandbox ran only for a trace that was `ok`, which verifiers sets after it has stopped that sandbox for an isolated grader.

**Fix.** The provider wraps `Rollout.close`. Every sandbox that is made during it is a grader's, and notes at its teardown, or when its start fails, whether the cluster
has held it up. A scoring timeout with such a note is a `SandboxError`. A start counts as a routine wait, also against the limit on setup. The last check goes by
`rollout.failure`, and a sandbox for tools gets it too.

**Test.** `test_a_graders_staging_that_runs_out_of_time_is_scored_only_by_its_own_doing` and
`test_with_an_isolated_grader_an_agents_timeout_is_scored_only_without_a_pause`, in `test_verifiers.py`.

**Cost.** One more read of a grader's record, at its teardown.
