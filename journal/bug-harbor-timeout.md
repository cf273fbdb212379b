# Harbor's own timeout after a pause is scored

**Ids:** CL-15, KN-47. It is open.

**How it shows.** Harbor's own timeout for an agent runs on through a pause, and the trial scores 0.

**Cause.** `_check_timeout` (`_container.py`) runs only if one of our calls was cancelled, and mostly none is under way.

**Test.** Expected to fail:
- `test_harbors_own_timeout_after_a_pause_is_not_scored` in [sdk/python/tests/frameworks/test_rewards.py](../sdk/python/tests/frameworks/test_rewards.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
