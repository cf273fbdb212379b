# A sandbox that was ended while it woke could leave a process that nothing could kill

**Ids:** CHK-5. **Found by** the review of 20b9ba7.

**How it showed.** `cannot free a jail`, about once in 200 destroys during a wake. Its init waited for a thread that the daemon still traced.

**Cause.** A kill between a restore's `clone` and its hearing of the child left a traced thread that the tracer did not know, and so never let go.

**Fix.** If a thread whose clones are traced is found gone, the tracer ends its OS thread, which frees all that it traces.

**Test.** `TestAnUnknownCloneIsLetGo` (tracee), which failed without the fix.

**Cost.** Such a restore ends one thread of the daemon.

**Attempts to break it.** An independent review tried 632 races of a wake, a batch resume and a destroy of a parked sandbox with 54 threads.
Nothing panicked, and every jail was freed.

**It has shown again, so a part of it is open.** On 788ccc2, with six cores of a machine at a load of about 200, `TestASandboxEndedWhileWakingLeavesNoProcess` left one thread stopped and traced, after 95 rounds.
Its init could not exit, and the host logged "cannot free a jail". That test had passed on 9cf7d7a. It runs under `make known`, and is not marked, as it mostly passes.

Two races have since been found, by killing a process while a batch clones its threads. Each has a test in [killed_clone_test.go](../../internal/sandbox/tracee/killed_clone_test.go), under `make known`. The first is fixed, and the second is **expected to fail**.
Each tries up to 5,000 times, and showed within 1,600 in every run, on a busy machine. In their control the kill comes after the batch.

- `TestAProcessThatIsKilledWhileItClonesCanExit`. The kill comes after `Scratch.finish` has heard of a clone, and before it has its id. Only `Thread.wait` notes that a thread may be lost, and this error is not from there.
  If all known threads reach their exit before `Close`, they are detached with no error. So the OS thread lives on, and traces the unknown one. That leaves one thread, as in the run above, though nothing proves that it was the cause there.
  The tracer is now marked as lost after any failed batch of a restore, and the test passes its 5,000 rounds. An independent check read that change, and ran only that test.
- `TestABatchEndsIfItsProcessIsKilled`. The tracer waits for good for a leader that is a zombie, while its clones wait at their exit for the tracer. By reading, the kill comes after `resume` has polled the leader, which is then resumed from its exit.
  With a wait that polls and looks for a zombie, the test passed. That would slow every call, and is not made. This race has not been seen on a whole host.
