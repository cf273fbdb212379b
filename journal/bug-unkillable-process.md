# An end during a restore leaves a process

**Ids:** CHK-5. It is open.

**How it shows.** A sandbox that is ended while it wakes can leave a process that nothing can kill.

**Cause.** If the kill comes after a `clone` in a batch and before the child is adopted (`tracee/scratch.go`), the child stays traced by a thread of the daemon that is
kept alive.

**Test.** Expected to fail:
- `TestASandboxEndedWhileWakingLeavesNoProcess` in [test/bugs/ended_while_waking_test.go](../test/bugs/ended_while_waking_test.go), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
