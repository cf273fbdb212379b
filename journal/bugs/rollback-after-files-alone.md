# A rollback that failed threw the sandbox's state away

**Status.** Fixed.

**Ids.** RK-1. **Found by** the independent check of afa1f0ce.

**How it showed.** A child of `fork(or_files_only=True)` was rolled back to its snapshot. That failed, and its work was gone. Nor was such a child salvaged after a crash.

**Cause.** The trial is left out for the state that a sandbox started from, though this one had never restored its processes. And that start left nothing to the warden.

**Fix.** Such a sandbox gets the trial, and leaves its files under its new generation. A rollback whose trial has no room is `Refused`, and one whose trial a fault has spoilt is repeated.

**Cost.** One trial. On a host with no room for it, a rollback needs `force`.

**Limits.** A sandbox that lost its processes at a wake runs on scratch, which a crash does not leave, until it is next paused.

**Tests.** `IsNotQueuedForByARollback`, `TestProcessesThatCannotBeRestoredLeaveTheFiles/ASnapshotBeyondItsLimits`, `test_a_fork_of_files_alone_is_salvaged_too`.
