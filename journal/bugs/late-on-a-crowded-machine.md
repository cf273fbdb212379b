# On a crowded machine a sandbox was lost for its copies, and a stop timed out

**Ids:** CI-7, CI-8. Both are fixed. **Found by** CI on b947dcb8, at a load of 100 to 160. Each was a race between the pager and a fixed allowance of time.

## CI-8: a thread that did not stop in 10 s
`TestBusyProgramsDoNotNotice/gathered_transfers` failed so, with a thread that was in no wait of the kernel's. A capture is then `Unavailable`.

**Wrong guesses.** The first was that the thread got no processor. Its `schedstat` showed 200 ms of running in 270, with our stop pending all the while.
A thread that faults on paged memory *inside a call* cannot return for a signal or a stop. Nor can it sleep, as one is pending. So the kernel retries the fault in a loop, and the thread shows as running.
The second guess was that the pager misses such a fault, which is queued only for an instant at a time. It does not: eight threads that were made to fault so stopped in 2 to 88 ms, even beside eight loops on one core.

**Cause.** With six copies of the test and four loops on four cores, nearly every stop of over 250 ms found the pager with a fault in hand. It was reading a whole window of 2 MiB ahead, which took 0.4 to 1 s there
under the race detector. One goroutine serves a process, so ten threads' faults queued behind such reads, while the threads that spun took the processor from it.

**Fix.** While a sandbox is being stopped, a fault reads nothing ahead: 64 KiB in place of 2 MiB. And a stop goes on beyond 10 s for as long as the pager has answered within the last 5, up to the 30 s of a whole freeze.
The spinning is the kernel's, and stays.

**Test.** `TestAStopOutlastsASlowPager` gives one chunk a second to a read that needs twelve. Without the fix it fails in CI's words, "did not stop in time, waiting in 0".

## CI-7: the copies filled the host
`TestSandbox/CopiesAreDroppedInTime` lost its sandbox. When [forked workers' copies](offload-multiplies-workers.md) take three quarters of a host, the pager slows down and the sandbox is offloaded.

**Cause.** Slowing down meant 5 ms for each 64 KiB. Eight workers then gain 100 MiB a second, and use up the last quarter of that test's host in under one. Any offload that was later lost the race.

| Option | |
|---|---|
| Answer no fault until the offload | It deadlocks: a thread that has faulted in a call needs its page to stop, and a capture that holds the gate may need pages too |
| Wait in proportion to the room that is left | The first wait is 0.2 s on that host, which every prompt offload would pay |
| **Wait 5 ms and an eighth of the time since the slowing began, up to 1 s** | A prompt offload pays as before. By arithmetic a process gains 3 MiB in 8 s and then 64 KiB a second, so that host lasts for over a minute |

**Test.** `TestSandbox/CopiesWaitForALateOffload` holds the offload back for 5 s. With the old wait it fails as CI did. The two tests that had failed are unchanged.
