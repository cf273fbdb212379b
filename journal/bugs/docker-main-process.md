# A container's end was misreported, and its signals reached too far

**Ids.** CN-6, CN-7, CN-9. **Found** by the independent check of afa1f0ce.

**How it showed.** With `timeout -s KILL 2 sleep 100` and any exec, `docker wait` never returned. `stop` signalled the children of a process that wanted them to finish. A container that could not start had the exit code 0.

**Cause.** Any death by a signal was blamed on an exec, which cannot end process 1 under Docker. `Signal` reaches a whole group. A failed start was passed over.

**Fix.** An exec is blamed only if the main command idles, and so signals nobody, or if one with `kill` in its text was running then; and never with `--init`. `SignalRequest.alone` reaches one process. A failed start gives 126 or 127, and `State.Error`.

**Other ways.** With no inference at all, an agent's `pkill sleep` ends its container, and the CLI's next exec exits with 1, which is scored.

**Cost.** It is still an inference, as a wait status names no sender. A main process that is not idle, and is killed from a script's file, now ends its container, which is explicit.

## No search for "kill"
That cost was a wrong answer after all: the container showed `exited` with 143, where Docker's process 1 runs on. So was the other branch, as a container that "ran on" had lost its server.

| Option | Result |
|---|---|
| Learn the sender from the seccomp filter | Every `kill` of every sandbox would wait for the daemon, and the server would still be dead unless the call were emulated, for groups and `-1` too. |
| Make the main process the first of a nested pid namespace | Captures do not support one. |
| `dead` if an exec was running at that moment | A job that an exec has left behind is missed, and the log's times needed a second of slack. |
| **`dead` if the container has had any exec** | Chosen. It reads no command's text and no clock. An idle main process is outlived, as before. |

The cost is an error in place of a right answer when a busy main process signals itself in a container that has had an exec. `--init` avoids it. The exec that did the killing is left to finish.

**Test.** `test_no_execs_kill_of_a_containers_server_is_scored`, `test_only_a_signal_from_an_exec_is_outlived`, `test_a_stop_signals_the_main_process_alone` and `test_a_container_that_could_not_start_has_an_exit_code`, in `test_docker.py`.
