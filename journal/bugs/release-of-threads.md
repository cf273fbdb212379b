# Letting threads go was taken to be instant

**Ids.** PS-1 (which is J-4, the hang of `make random` with seed 279722445), PS-3 and PS-5. What is left of PS-3, PS-8, has no fix, and is in the manual. **Found by** the independent check of afa1f0ce.

**How it showed.**
- PS-1: just after a first write in a fork, up to 163 of 900 readings showed a stopped process as running. The random test then asked a stopped worker, and waited for ever.
- PS-3: after a park, 65 of 192 alarms went to an idle thread, so Python's main thread slept on.
- PS-5: so did 28 of 72 `SIGINT`s that woke a parked sandbox.

**Cause.** Every stop ended by detaching all threads in turn. Each is then runnable in the kernel's loop for signals until it gets a core, and the first to run takes whatever is pending for the process.
A stop also interrupted the leader first, which sends its signals to the threads that still run.

**Fix.** One release, `tracee.Release`, ends every stop, thaw and restore. It lets threads go in waves, and waits until each wave rests again or has run for 200 us:

1. Threads that job control has stopped, and leaders that were asleep.
2. Those leaders' sleeping threads.
3. Leaders that were running beside other threads.
4. Their sleeping threads.
5. All that are left.

A stop interrupts the leader last.

**What failed.** The first fix also kept other threads traced during a release, and handed a signal that one of them took to the leader, with its `siginfo`. Every `kill` then reached the leader.
An independent check of that fix found four new bugs, so it was removed:

- BT-2: if the leader was in `fsync` or blocked the signal, it came after the tracer had gone, with no `siginfo`. A timer's handler crashed.
- BT-1: a thread's own `SIGIO` or `SIGCHLD` was handed over too. The kernel does not say for whom a signal was.
- BT-3: a traced thread is roused by signals that it ignores, so a write to a pipe returned short.
- BT-6: frequent signals made every release last 250 ms.

Letting all sleepers go before a running leader failed too. A signal roused one, the leader took it, and the sleeper's `epoll_wait` gave `EINTR`.

**What is left.**
- PS-8: a signal that arrives during a release, or while a capture lets a thread run out of the vDSO, can go to another thread.
- The waits end after 1 s together, since a sandbox can starve its own threads.
- A running leader can see its own sleeping threads as running. A restored thread that waits for a page counts as resting.

**Why PS-8 has no fix.** A signal for a process waits in one queue. The kernel rouses the leader for it, but any thread that passes through the loop for signals first, with that signal unblocked, takes it.
A thread leaves a ptrace stop through that loop. If we let it go with the signal blocked, it must unblock it later, and `sigprocmask` ends in the same loop. A bare C program with four threads shows both, on Linux 7.3 and two cores:

| 2,000 signals, sent | Taken by another thread than the leader |
|---|---|
| to a process at rest | 0 |
| just after `SIGCONT` | 1,020 |
| while the other threads block and unblock the signal | 297 |

Senders cannot all be held back, as timers are among them. That leaves taking the signal from the wrong thread and sending it again, which is the fix that failed above: the kernel does not say for whom a signal was.
POSIX lets any thread that does not block a signal take it.

**Cost.** A stop lasts until its sleepers have had a core, and running threads wait for that.

**Test.** `TestTheLeaderTakesASignalSentBeforeOrAfterARelease` and `TestNoProgramSeesThreadsBeingLetGo` in `internal/sandbox/process` failed without the fix.
`TestTheLeaderTakesASignalSentDuringARelease` is expected to fail.
