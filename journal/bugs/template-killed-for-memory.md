# An E2B template whose start command was killed for memory was published

**Id.** CX-11. **Found** by the independent check of afa1f0ce.

**How it showed.** The build succeeded, and its sandboxes had no server.

**Cause.** Only an exit code with no error failed the build, and a kill for memory is an error.

**Fix.** Any failed end of the start command fails it, and so does losing sight of that command, or a kill for memory during the ready command.

**Test.** `test_a_start_command_that_is_killed_for_memory_fails_the_build`, in `test_e2b.py`.
