# A drain of a host that has just restarted pauses nothing

**Ids:** CHK-2. It is open.

**How it shows.** From about 6 to 13 s after a host restarts, a drain reports success and has paused nothing.

**Cause.** `ledger/view.go` orders a host's incarnations by the revision at which their keys were last changed. Marking the old one dead makes it pass for the newest, and
`drainRound` takes each sandbox for one that has left.

**Test.** Expected to fail:
- `TestDrainOfARestartedHost` in [test/bugs/restart_test.go](../test/bugs/restart_test.go), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
