# A container's end was misreported, and its signals reached too far

**Ids.** CN-6, CN-7, CN-9. **Found** by the independent check of afa1f0ce.

**How it showed.** With `timeout -s KILL 2 sleep 100` and any exec, `docker wait` never returned. `stop` signalled the children of a process that wanted them to finish. A container that could not start had the exit code 0.

**Cause.** Any death by a signal was blamed on an exec, which cannot end process 1 under Docker. `Signal` reaches a whole group. A failed start was passed over.

**Fix.** An exec is blamed only if the main command idles, and so signals nobody, or if one with `kill` in its text was running then; and never with `--init`. `SignalRequest.alone` reaches one process. A failed start gives 126 or 127, and `State.Error`.

**Other ways.** With no inference at all, an agent's `pkill sleep` ends its container, and the CLI's next exec exits with 1, which is scored.

**Cost.** It is still an inference, as a wait status names no sender. A main process that is not idle, and is killed from a script's file, now ends its container, which is explicit.

**Test.** `test_only_a_signal_from_an_exec_is_outlived`, `test_a_stop_signals_the_main_process_alone` and `test_a_container_that_could_not_start_has_an_exit_code`, in `test_docker.py`.
