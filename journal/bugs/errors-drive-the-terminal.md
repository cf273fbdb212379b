# Errors passed a sandbox's escape sequences to the terminal

**Id.** GD-10. **Found** by the independent check of afa1f0ce.

**How it showed.** The command line printed a process's or a file's name, or a registry's message, raw. So did Python's `str(box.log())` with output.

**Cause.** Only tables and `logs` were filtered.

**Fix.** Every error and remark of the command line, and a printed log, drop control characters.

**Test.** `TestScripts/mistakes`, in `internal/cli`, and `test_a_printed_log_cannot_drive_the_terminal`, in `test_shell.py`.
