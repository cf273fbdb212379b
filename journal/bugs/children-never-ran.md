# A fork succeeds with children that never ran

**Ids:** PR-5, HO-14, KN-10, CHK-3. **Found by** the review of 20b9ba7.

**How it showed.** Just after a host restarts, a fork can succeed with children that are lost from the start.

**Cause.** `Reserve` names no incarnation, so the new one grants room for records of the old. `gateway/fork.go` takes `Moved` from `Start` for success.

**Fix.** `Reserve` names the incarnation, and any other answers `Unavailable`. `Moved` from `Start` is no longer taken on trust: the gateway reads the record.
If that still names the old incarnation the fork is undecided, and if the child was paused before it ever ran, it is started elsewhere.
A host that dies after it has granted the room can still lose the children, as it can a moment later.

**Test.** `TestAForkJustAfterADaemonCrashHasLiveChildren` in [test/bugs/unfit_test.go](../../test/bugs/unfit_test.go), which failed without the fix, and `TestCreateBesideARestartedHost` in `make known`.

**Cost.** A field in `ReserveRequest`.

**Attempts to break it.** An independent review tried a fork of four at once after each of three crashes of one real host in a row. It held: every child ran a
command.
