# A displaced sandbox never expires

**Ids:** PR-15, HO-18. It is open.

**How it shows.** A sandbox that a drain or its host has paused never expires.

**Cause.** `ledger/records.go` drops the expiry of every paused record, displaced or not.

**Test.** Expected to fail:
- `TestADrainedSandboxStillExpires` in [test/bugs/expiry_test.go](../test/bugs/expiry_test.go), run by `make known`

**Fix.** None has been tried yet.
