# Trials and retries started from snapshots that held outside connections

**Ids.** CON-5; CON-1, which is open for `grade`; XCL-9. **Found by** the check of 8c5bf625.

**How it showed.** An `ENTRYPOINT` with a health check kept a connection to a database outside. Every trial found it reset, and scored 0. After one preemption, a grader's
retry did the same to a service that the agent had started.

**Cause.** A fork resets such connections at its caller's wish, and so reports no fault. But the providers fork on their user's behalf, and nothing told them what a
snapshot held.

**Fix.** A snapshot has `outside_connections`, taken from the sockets that its capture marks as reset. It is stored from level 5, and below that is only in the answer to
the call that takes it. A task with one is prepared for each trial. A grader is not retried from one, and a trial is not recovered from one.

**Options that lost.** A result's `connection_cut` would have needed no new field, but it also counts a caller's own connections to the sandbox's ports, which are
harmless. The relay's count includes connections that a program has closed already.
At first `grade` raised `Interrupted` for such a snapshot. One idle socket then let a rollout void a bad score (XCL-9), so that was undone. Voiding only failures would be
the same escape.

**Still open.** A `grade` of a snapshot whose programs need such a connection fails, and only `connection_cut` says why. The host would have to tell whether a program has
met the reset.

**Test.** `test_outside_connections.py`, in which the test of such a grade is expected to fail.

**Cost.** Such a task is prepared once more than it has trials, and its graders have one attempt.
