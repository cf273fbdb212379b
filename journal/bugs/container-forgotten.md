# A container's exit code and log did not last

**Ids.** CY-3, CY-28. **Found** by the check of 81adfa8a.

**How it showed.** After many execs had ended, the exit code was one of theirs. A log of over 128 KiB was gone four minutes after a `wait`.

**Cause.** Both were kept like those of any command.

**Fix.** The command log never drops the main command, the latest note of each kind, or the latest exec that may have killed it. The main command's output stays with its sandbox.

**Cost.** An exited container keeps its output in its host's spool, and in a pause.

**Test.** `test_a_full_log_changes_no_exit_code`, in `test_docker_edges.py`, and `command/container_test.go`, which sets the clock and waits for nothing. The check's own script was not kept, and so not run again.
