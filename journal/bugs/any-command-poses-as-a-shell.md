# Any command could turn its failure into `Invalid`

**Status.** Fixed.

**Ids.** RE-5. **Found by** the independent check of 3375b683.

**How it showed.** It printed a shell's refusal, and exited with 125.

**Cause.** The fix of SD-7 judged the output of every command.

**Fix.** Only a shell's scripts are judged. Those can have the same error by removing their directory, so score `Invalid` as a failure.

**Test.** `test_only_a_shell_can_be_refused`, in `bugs/test_ends_of_commands.py`.

**Cost.** None.
