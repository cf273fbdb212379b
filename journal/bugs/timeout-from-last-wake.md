# A restore counts a timeout from its thread's last wake-up

**Ids.** PS-6. Fixed in part. **Found by** the independent check of afa1f0ce.

**How it showed.** A `poll` of 8 s took 13 s, when another thread called `system` after 5 s and the sandbox was then forked. The extra time was not reported.

**Cause.** A wait's start is taken from the scheduler's last run of its thread. A signal that runs no handler, such as the `SIGCHLD` that `system` blocks in its own thread, rouses the thread and moves that.

**Fix.** The meter observes each thread that has fallen asleep. If the thread is later found in `restart_syscall` with the same arguments, and has blocked only once more, it is the same wait and keeps its start:
a later call like it would have blocked twice. The prototype stopped there, and so still lost the exact deadline of a wait that had been stopped or restored before. That one is now followed in the same way.

**What is left.** Two rousings between two looks cannot be told from one new call and one rousing, and an early timeout is worse than a late one. Nor can a wake-up inside the call, for an event that another thread takes.
Looks are 50 ms apart while a command runs, and 1 s otherwise.

| Option for the rest, none built | Why not yet |
|---|---|
| Find the deadline in `/proc/timer_list` | It names no thread. A unique timer slack would mark a `poll` or a `futex`, but the thread must re-enter its call for that, and a restarted `nanosleep` has no slack. The file lists every timer of the host. |
| Have a stub note each wait's start | It would also end [PS-4](freeze-restarts-timeouts.md). It needs a new edition of the stubs at cancellation points. |

**Cost.** One more read of `/proc` for each thread that is let go into a relative timeout.

**Tests.** `TestASignalThatRunsNoHandlerDoesNotMoveADeadline` failed without the fix, and `test_a_timeout_counts_from_the_start_of_its_call` was the marked test.
`TestTwoSignalsBetweenLooksDoNotMoveADeadline` has what is left, and is expected to fail.
