# Trials and retries started from snapshots that held outside connections

**Ids.** CON-5; CON-1; XCL-9. **Found by** the check of 8c5bf625.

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

**A grade.** A `grade` of a snapshot whose server needed such a connection still scored a right solution as wrong. Now the host tells whether a program has met the reset.
A restore puts each such socket in an epoll instance of the daemon's. That keeps no socket open, and shows `EPOLLERR` until a program reads the error or closes the socket.
If one no longer shows it, the fork's first result is `Interrupted`, provided that its command has a bound. So both clients and the command line get the same answer, an idle socket voids nothing,
and a fork whose first command has no bound is as it was. The state is saved from level 5. Below that, a pause between the fork and its first result forgets it.

| Option that lost | Why |
|---|---|
| Keep a descriptor of each socket in the daemon | A program's own epoll would go on reporting a socket that the program had closed. |
| Count only resets that are met after the grader starts | A server that waits on its connection meets the reset at once, and may exit. |
| Return a pass, and void only a failure | That makes the escape below cost a rollout nothing. |

**What no fork can do.** Take two servers that exit when their connection is reset, one right and one wrong. Their forks are alike to any grader, so both are scored 0 or both are voided.
We void both. So a rollout that leaves a program waiting on an outside connection avoids a grade of its own snapshot. It does not avoid one through `files=`, or one in place.

**A harmed snapshot.** A fault between a task's last health check and its snapshot flagged that snapshot, and so voided every trial of the task for a day. The providers now ask the sandbox
after the snapshot, and prepare each trial by itself if it has been harmed.

**Test.** `test_outside_connections.py`, in which `test_a_program_that_waits_on_a_connection_voids_no_grade` is expected to fail.

**Cost.** Such a task is prepared once more than it has trials, and its graders have one attempt. A grader that restarts a server which holds such a connection is `Interrupted` too, as a close cannot be told from a read and a close.
