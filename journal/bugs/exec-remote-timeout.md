# A pause used up the timeout of Inspect's `exec_remote`

**Id.** CY-10. **Found** by the check of 81adfa8a.

**How it showed.** The sample got a `TimeoutError`, and was scored.

**Cause.** Inspect keeps that time itself. If it passes between two polls, no call of the provider is cancelled.

**Fix.** The provider notes each poll's deadline, and takes a kill that comes after it for a timeout of the framework. After a pause that fails the sample.

**Cost.** It reads the requests of Inspect's own tools.

**Test.** `test_a_remote_commands_timeout_is_scored_only_without_a_pause`, in `test_inspect.py`. The check's own script was not kept, and so not run again.
