# A sandbox that was ended while it woke could leave a process that nothing could kill

**Ids:** CHK-5, REC-8 and DSN-3. **Found by** the review of 20b9ba7, and the last two by the check of 8c5bf625.

**How it showed.** `cannot free a jail`, about once in 200 destroys during a wake. Its init waited for a thread that the daemon still traced.

**Cause.** A kill between a restore's `clone` and its hearing of the child left a traced thread that the tracer did not know, and so never let go.

**Fix.** If a thread whose clones are traced is found gone, the tracer ends its OS thread, which frees all that it traces.

**Test.** `TestAnUnknownCloneIsLetGo` (tracee), which failed without the fix.

**Cost.** Such a restore ends one thread of the daemon.

**Attempts to break it.** An independent review tried 632 races of a wake, a batch resume and a destroy of a parked sandbox with 54 threads.
Nothing panicked, and every jail was freed.

**It showed again.** On 788ccc2, with six cores of a machine at a load of about 200, `TestASandboxEndedWhileWakingLeavesNoProcess` left one thread stopped and traced, after 95 rounds.
Its init could not exit, and the host logged "cannot free a jail". That test had passed on 9cf7d7a. It runs under `make known`, and is not marked, as it mostly passes.

Two races have since been found, by killing a process while a batch clones its threads. Each has a test in [killed_clone_test.go](../../internal/sandbox/tracee/killed_clone_test.go). Both are fixed.
Each tries up to 5,000 times, and showed within 1,600 in every run, on a busy machine. In their control the kill comes after the batch.

- `TestAProcessThatIsKilledWhileItClonesCanExit`. The kill comes after `Scratch.finish` has heard of a clone, and before it has its id. Only `Thread.wait` notes that a thread may be lost, and this error is not from there.
  If all known threads reach their exit before `Close`, they are detached with no error. So the OS thread lives on, and traces the unknown one. That leaves one thread, as in the run above, though nothing proves that it was the cause there.
  The tracer is now marked as lost after any failed batch of a restore, and the test passes its 5,000 rounds. An independent check read that change, and ran only that test.
- `TestABatchEndsIfItsProcessIsKilled`. The tracer waits for good for a leader that is a zombie, while its clones wait at their exit for the tracer. By reading, the kill comes after `resume` has polled the leader, which is then resumed from its exit.
  With a wait that polls and looks for a zombie, the test passed. That would slow every call, and was not made.

## The second race on whole hosts
**How it showed.** A store that stalled for a quarter of a second had a restore called off, which killed its jail halfway. The resume was never decided, and nor was a destroy or the host's shutdown (REC-8).
A destroy during a wake did the same once in 8,972 tries (DSN-3). In the first the tracer waited for init, and init for a child at its exit stop.

| Option | Why not |
|---|---|
| Poll a sibling after each resume | It passed 5,000 rounds, but init has no sibling, and its children are killed only once it has gone on. It also costs two system calls for each resume. |
| Wait for any tracee | The kernel goes through all of them for each wait, which is quadratic in a restore of thousands. |
| **Interrupt a wait that lasts** | |

**Fix.** A timer sends the tracer's thread a signal every 100 ms while it waits. The handler is Go's own, less `SA_RESTART`, so `wait4` returns. If the thread that it waits for is exiting, it counts as gone,
and the tracer ends its OS thread, which frees the rest. All waits for a tracee go through that one function, so this covers captures and offloads too.

**Cost.** No system call for a wait that is over sooner. A restore that meets the race ends up to 100 ms later.

**Tests.** `TestAWaitEndsForAThreadThatWasResumedFromItsExit` forces the race, for a leader with a thread and for an init with a child. Both hung without the fix. `TestABatchEndsIfItsProcessIsKilled` passes its 5,000 rounds.
