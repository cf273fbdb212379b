# A thread's exec or exit during a stop crashed the program, or failed the capture

**Ids:** TX-1 to TX-4. All are fixed. **Found by** looking for why `TestBusyProgramsDoNotNotice/churn` had failed once in CI, on 2b7b2049, with no message.
Each of the four can fail that test. Which one did is not known.

**How we looked.** The test passed 171 runs, as one run makes only about 15 stops. So we ran its program in a loop under thousands of stops, and counted even the refusals that are retried.
One capture in 500 said that a process had died meanwhile, which none should once all are stopped.

To widen the window, a child's second thread mapped 8 MiB and ran `/bin/true` with 50,000 arguments, over and over. That exec is slow both before it kills the leader and after.
It failed in seconds. That case is not in CI, where the tests below force each step instead.

| Id | Cause | How it showed | Fix |
|---|---|---|---|
| TX-1 | A thread that was killed after it had stopped passed for stopped until it could be reaped. A leader that an exec kills never can be: its id goes to the thread that made the call. So a capture worked on a program that was running. | **The new program died,** 4 times in 25 s of captures. In as long, 368 offloads failed with "thread is gone". | `Poll` asks the kernel whether the thread is still held. |
| TX-2 | A call that waits for the host is told to restart if its thread has been interrupted. That mark stayed on the leader's id, and the new program had no interruption pending. | **`arch_prctl` returned errno 513:** "cannot set %fs base address", in 6 of 8,560 stops. | The mark counts only while we trace the thread. With that, 0 of 8,609. |
| TX-3 | On Linux 7.3 an exec that ends other threads cancels a pending `PTRACE_INTERRUPT`: 400 times of 400, in a small C program. The new program ran on, traced. | The same message, 4 times in some 8,500 captures, offloads and moves. By reading, a program that ran for long would also have kept a stop waiting for 10 s. | We attach with `PTRACE_O_TRACEEXEC`. If the attach itself has waited for the exec, the request is made again under the leader's id. |
| TX-4 | A dying process was examined like any other. Anybody's `SIGKILL` can cause that, the kernel's for want of memory included. | A refusal that is not retried: "a thread has its own descriptor table". We saw it only when we forced it. | Any failure of a capture or an offload is transient if a stopped thread has been killed. |

With only TX-3 left, a child of `churn` itself also failed without a word, twice in about 13,000 captures, offloads and moves. We infer that this was TX-3 too:
with all four fixed there was no failure in 26,050, nor in 3,271 with the slow execs.

**Wrong guesses.** We took TX-2 for the whole of that message, since we believed that an interruption outlasts an exec. A log of every `ptrace` call showed otherwise.
We also suspected the exit status of a zombie whose leader had left first, but the kernel shows the group's.

**Tests.** `TestALeaderIsNotStoppedOnceAnExecHasTakenItsID`, `TestAnInterruptionDoesNotPassToTheThreadThatTakesItsID`, `TestAThreadStopsThoughAnExecHasCancelledTheRequest`
and `TestAProcessThatIsKilledWhileFrozenOnlyDelaysWork`, in that order. Each failed without its fix.

**Cost.** One more system call whenever a stopped thread is polled, and one more stop for a thread that is interrupted in an exec.

**Still there, by reading.** After an attach that has waited for an exec, some microseconds pass before the second request. If the new program's first call to the host is told to restart
in just that time, and runs first, TX-2 shows again.
