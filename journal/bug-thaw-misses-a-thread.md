# A thaw can miss a thread

**Ids:** KN-26. It is open for holds.

**How it shows.** After a hold for memory or disk, a thread that is traced or slow to stop sees a short write or `EINTR`.

**Cause.** `HideFreeze` gives up on a thread that is traced, waits long for a page or is not caught in time.

**Test.** Expected to fail: `TestAHoldCutsNoTracedWriteShort` in [internal/sandbox/missed_thread_test.go](../internal/sandbox/missed_thread_test.go), run by `make known`.

**Fix.** `HideFreeze` now reports such a thread, and after [a fence](bug-fence-cuts-calls-short.md) that interrupts the sandbox's commands. After a hold it must do so only if
the sandbox did not cause the hold, or a debugger would earn an excuse, and the thaw does not know the cause yet. Earlier work is in [ceiling.md](ceiling.md).
