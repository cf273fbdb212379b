# A fork succeeds with children that never ran

**Ids:** PR-5, HO-14, KN-10, CHK-3. It is open.

**How it shows.** Just after a host restarts, a fork can succeed with children that are lost from the start.

**Cause.** `Reserve` names no incarnation, so the new one grants room for records of the old. `gateway/fork.go` takes `Moved` from `Start` for success.

**Test.** Expected to fail:
- `TestAForkJustAfterADaemonCrashHasLiveChildren` in [test/bugs/restart_test.go](../test/bugs/restart_test.go), run by `make known`; it depends on timing
- `TestCreateBesideARestartedHost` in [test/bugs/restart_test.go](../test/bugs/restart_test.go), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [independent-check-3.md](independent-check-3.md).
