# A restore ended a wait with the deadline of an earlier one

**Ids.** PS-2. **Found by** the independent check of afa1f0ce.

**How it showed.** A `recv` with a timeout of 10 s, in a loop, timed out 0.2 to 0.7 s after a park, a pause or a fork.

**Cause.** A stop notes the deadline of a thread's sleep. The next stop trusted that note for any `restart_syscall` with the same address and arguments, which a later round of the loop has once a signal has roused it.

**Fix.** We restart the sleep ourselves, with a mark in the half of `rax` that the kernel ignores. A restart by the kernel drops the mark, and without it the note gives only the call's number.
`/proc` does not show the mark, so the look for idle sandboxes still uses a note until its time has passed. That can only wake one early.

**What was rejected.** A mark in an argument's unused half would outlive a restart by the kernel, but also a round of a loop that keeps its registers.

**Cost.** A sleep that the kernel has restarted since our last stop counts from that restart, so it can end late (PS-6).

**Test.** `TestAWaitDoesNotEndWithTheDeadlineOfAnEarlierOne` in `internal/sandbox/process`, which failed without the fix.
