# A batch resume can crash the daemon

**Ids:** HO-15. It is open.

**How it shows.** A batch resume can crash the daemon if one of its sandboxes is waking.

**Cause.** `launch` publishes the run before it has processes. `AwaitWarm` takes no gate, and runs in a goroutine without recovery.

**Test.** Expected to fail:
- `TestAwaitWarmDuringAWake` in [internal/sandbox/warm_while_waking_test.go](../internal/sandbox/warm_while_waking_test.go), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
