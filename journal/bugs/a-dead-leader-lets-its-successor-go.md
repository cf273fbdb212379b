# A snapshot killed a program that a second thread had just exec'd

**Ids.** LED-9. **Found by** the check of 8c5bf625, twice in about 7,200 snapshots on busy cores.

**How it showed.** The program died of `SIGSEGV` just after the `munmap` with which we remove our code from it. So it had been let go with our registers.

**Cause.** An exec by a second thread kills the leader, and takes its id. If that came between the leader's stop and our reading of its registers, the stop dropped the leader, but the tracer still held it as stopped.
The stop then attached to the new program under the same id. At the release the old entry came first. It saw that the registers were not its own, and detached by id without setting any.
That this was the order in the two crashes is inferred. The test forces the state that it leaves, and the program dies.

**Fix.** The tracer has one live entry for each id. When it begins to trace a thread, it retires any earlier one with that id.

**Cost.** None.

**Test.** `TestAKilledLeaderDoesNotLetItsSuccessorGo` in `internal/sandbox/tracee`, which failed without the fix.
