# Trials and retries started from snapshots that held outside connections

**Ids.** CON-1, CON-5. **Found by** the check of 8c5bf625.

**How it showed.** An `ENTRYPOINT` with a health check kept a connection to a database outside. Every trial found it reset, and scored 0. After one preemption, a grader's
retry did the same to a service that the agent had started.

**Cause.** A fork resets such connections at its caller's wish, and so reports no fault. But the providers fork on their user's behalf, and nothing told them what a
snapshot held.

**Fix.** A snapshot has `outside_connections`, taken from the sockets that its capture marks as reset. It is stored from level 5, and below that is only in the answer to
the call that takes it. A task with one is prepared for each trial. A grader is not retried from one, and a trial is not recovered from one. `grade` raises `Interrupted`
for one, in both clients.
A result's `connection_cut` would have needed no new field, but it also counts a caller's own connections to the sandbox's ports, which are harmless. The relay's count of
connections includes those that a program has closed already.

**Test.** `test_outside_connections.py`, and `TestNoGradeStartsFromAnOutsideConnection` in `client`.

**Cost.** Such a task is prepared once more than it has trials, and its graders have one attempt. `grade` reads the snapshot's record once for a handle that did not take
it.
