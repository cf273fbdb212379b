# verifiers scored a rollout whose timeout a pause had used up

**Id.** CN-12. **Found** by the independent check of afa1f0ce.

**How it showed.** A rollout was held past `timeout.rollout`. With a reward that never calls the sandbox, its trace had the reward 0, `ok=True` and no error.

**Cause.** The fault was only remembered for the next call. verifiers drops the errors of a call that it has cancelled, and only logs those of a teardown.

**Fix.** The backend finds its rollout among verifiers' live ones, and fails it: when it learns of the fault after a cancelled call, and at the teardown for a timeout between calls or a fault that somebody has caught. A grader's own sandbox fails the rollout that it was made for.

**Cost.** It relies on `restore.LIVE` and `Rollout.fail`. A borrowed runtime has no teardown, so there it wraps `Rollout.close`.

**Test.** `test_a_timeout_is_scored_only_without_a_pause` and `test_in_a_borrowed_runtime_a_timeout_between_calls_is_scored_only_without_a_pause`, in `test_verifiers.py`.
