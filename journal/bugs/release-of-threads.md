# Letting threads go was taken to be instant

**Ids.** PS-1 (which is J-4, the hang of `make random` with seed 279722445), PS-3 and PS-5. **Found by** the independent check of afa1f0ce.

**How it showed.**
- PS-1: just after a first write in a fork, up to 163 of 900 readings showed a stopped process as running. The random test then asked a stopped worker, and waited for ever.
- PS-3: after a park, 65 of 192 alarms went to an idle thread, so Python's main thread slept on.
- PS-5: so did 28 of 72 `SIGINT`s that woke a parked sandbox.

**Cause.** Every stop ended by detaching all threads in turn. Each is then runnable in the kernel's loop for signals until it gets a core, and the first to run takes whatever is pending for the process.
A stop also interrupted the leader first, which sends its signals to the threads that still run.

**Fix.** One release, `tracee.Release`, ends every stop, thaw and restore. It lets threads go in waves, and waits until each wave rests again or has run for 200 us:

1. Threads that job control has stopped, and leaders that were asleep or have a signal waiting.
2. The other sleepers.
3. Leaders that were running beside other threads.
4. Their threads that sleep in calls which a needless wake-up could fail, such as `epoll_wait`.
5. All that are left.

A thread that could run a handler in its leader's place stays traced until the end. If it takes a signal that was sent to the process, that is sent to the leader with the same `siginfo`.
The tracer's OS thread then exits, which detaches without waking anybody. A stop interrupts the leader last.

**What failed.**
- Letting all sleepers go before a running leader. A signal then roused one of them, the leader took it, and the sleeper's `epoll_wait` gave `EINTR`: once in 8 runs of the test. Hence the fourth wave.
- Having the kernel queue a stolen signal again was rejected on reading: it then picks any thread that can take it, and not the leader.

**What is left.**
- The waits end after 1 s together, since a sandbox can starve its own threads.
- `sigqueue` within one process cannot be told from `pthread_sigqueue`, so such a signal stays with the thread that takes it during a release.
- A running leader can see its own threads of the fourth wave as running. A restored thread that waits for a page counts as resting.

**Cost.** A stop lasts until its sleepers have had a core, and running threads wait for that. A release of a process with several threads and a handler ends one OS thread.

**Test.** `TestTheLeaderTakesASignalSentBeforeOrAfterARelease` and `TestNoProgramSeesThreadsBeingLetGo` in `internal/sandbox/process`. Every case failed without the fix.
