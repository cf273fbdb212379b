# Through E2B, Harbor scores what it should not

**Ids:** CL-13, KN-47. It is open.

**How it shows.** Through E2B, Harbor scores a task of several containers as 0, and our faults too unless it has `strict.yaml`. Timeouts under 2.5 s are not guarded.

**Cause.** The compose file never reaches us, and no exception of E2B's SDK is in Harbor's table.

**Test.** Expected to fail:
- `test_a_task_of_several_containers_is_not_scored_as_failed` in [sdk/python/tests/frameworks/test_rewards.py](../sdk/python/tests/frameworks/test_rewards.py), run by `make known`
- `test_a_fault_is_not_scored_through_e2b` in [sdk/python/tests/frameworks/test_rewards.py](../sdk/python/tests/frameworks/test_rewards.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [providers.md](providers.md).
