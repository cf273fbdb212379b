# A thaw could miss a thread, and nobody was told

**Status.** What is left has no cure: [a-stop-ends-a-call.md](../a-stop-ends-a-call.md). What follows is the record up to then.

**Ids:** KN-26. It is open for a hold that the sandbox has brought on itself. **Found** before 20b9ba7, whose review listed it.

**How it showed.** After a hold for memory or disk, a thread that was traced or slow to stop saw a short write or `EINTR`.

**Cause.** `HideFreeze` gives up on a thread that is traced, waits long for a page or is not caught in time. That was reported only after [a fence](fence-cuts-calls-short.md),
since the thaw of a hold did not know whose doing it was.

**Fix.** The thaw asks the sandbox's own account whether a fault has been in force since the freeze began. If so, a missed thread interrupts the running commands and leaves a
[mark](background-time.md). A hold that the sandbox brought on itself does not, or a debugger would earn an excuse. The memory guard now ends its report on the whole host before
those on the sandboxes that are to blame.

**Test.** `TestFaultsThatJobsMeet`: `AHoldCutsNoTracedWriteShort`, which was the expected failure, and `ADebuggerEarnsNothingFromItsOwnHold`.

**Cost.** None. A traced thread can still see a short write after a hold for its own sandbox's growth, and that is scored.

**Attempts to break it.** Nobody else has tried yet.

**Expected to fail,** under `make known`: `TestASandboxsOwnHoldCutsNoTracedWriteShort` in [own_hold_test.go](../../internal/sandbox/own_hold_test.go).
