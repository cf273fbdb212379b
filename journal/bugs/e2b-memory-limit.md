# Through E2B, a program that passed its own memory limit was not scored

**Ids.** CL-12. **Found by** the review of 20b9ba7.

**How it showed.** It raised the `SandboxException` that stands for a fault of ours.

**Cause.** `OutOfMemory` and `LimitExceeded` got the code of `Interrupted`.

**Fix.** A command that has ended at a limit of its own ends as a failed command, with the reason on stderr.

**Test.** `test_commands.py::test_e2b_own_limit_is_an_exit`, which failed without the fix.

**Cost.** None. A command that cannot start for a limit still raises `SandboxException`.

**Attempts to break it.** An independent review tried a background command and one reached by `commands.connect`, which both ended as failed commands, and a pipeline
that survives the kill, which gave its own exit code.
