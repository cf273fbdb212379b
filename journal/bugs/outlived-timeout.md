# A command outlived its timeout

**Ids.** SEC-9, HO-11, and the part of CL-20 on process groups. **Found by** the review of 20b9ba7.

**How it showed.** `exec(timeout=2)` never returned if a tracer did not reap the command, or if its sandbox was held. With a lease on its program it ended with 0 after 45 s.
A program under `timeout` ran on after its command had been killed.

**Cause.** The verdict waited for init to reap the command, which a tracer or a freeze prevents. The deadline began only after `execve`. Only the first process group was killed.

**Fix.** The jail stays thawed until the death is heard, and after two seconds the command ends in the table, reaped or not (`killInside`). A timeout kills every group of the command's session.
A child that still waits for a lease or a FIFO after three seconds is killed before its `exec`, and gives `CommandTimeout` (`killStuckChild`).

**Test.** `TestCommandsEnd`: `ATracerStopsNoTimeout`, `AHeldSandboxReportsItsTimeout`, `ALeaseKeepsNoCommandFromEnding` and `ATimeoutKillsTheWholeSession`. Each failed without the fix.

**Cost.** A held sandbox runs for up to two seconds after a kill. A program whose lease is not given up within three seconds cannot be started, where Linux would wait for 45.

**Attempts to break it.** An independent review tried `SIGSTOP`, a main thread that has exited, a tracer with `PTRACE_O_TRACEEXIT` and a chain of forks in new groups. Each gave `CommandTimeout`.
Another tried four commands with timeouts in a sandbox that was held for storage: a pipeline, one that ignores `SIGTERM`, one with a child in a new session, and the writer. Each gave `CommandTimeout` on time,
and a `kill` of a fifth was reported at once.
