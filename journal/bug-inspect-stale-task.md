# Inspect gets a task as it was before an edit

**Ids:** CL-8. It is open.

**How it shows.** A second Inspect run in one process gets the task's files as they were before an edit.

**Cause.** The key of `_prepared` (`_container.py`) has the Dockerfile's path but no content, and `_RUN` names the process.

**Test.** Expected to fail:
- `test_a_second_run_gets_the_task_as_it_now_is` in [sdk/python/tests/frameworks/test_rewards.py](../sdk/python/tests/frameworks/test_rewards.py), run by `make known`

**Fix.** None has been tried yet.
