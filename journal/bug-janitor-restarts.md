# Three small gaps of the protocol

**Ids:** KN-49. It is open.

**How it shows.** Janitors that restart more often than a time to live never end it. Two hosts can share a name after a cut. A high timer id is refused only at a restore
on an older kernel.

**Cause.** A janitor keeps ages only in memory. A name is guarded only while its holder renews. The timer's id is not in a snapshot's `Needs`.

**Test.** Expected to fail:
- `test_a_sandbox_expires_though_janitors_keep_restarting` in [sdk/python/tests/bugs/test_roles.py](../sdk/python/tests/bugs/test_roles.py), run by `make known`
- `TestAHostThatWasCutOffDoesNotShareItsName` in [internal/ledger/name_after_cut_test.go](../internal/ledger/name_after_cut_test.go)
- `TestASnapshotSaysThatItNeedsAHighTimerID` in [internal/sandbox/timer_needs_test.go](../internal/sandbox/timer_needs_test.go), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [clocks.md](clocks.md), [keys.md](keys.md), [stock-machines.md](stock-machines.md).
