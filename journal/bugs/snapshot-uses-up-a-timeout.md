# A long snapshot uses up a running program's own timeout

**Ids.** US-2, which is partly open. **Found by** the independent check of afa1f0ce.

**How it showed.** With 70,000 new directories a snapshot stopped the sandbox for 7 to 11 s. `timeout 1.5` gave exit code 124, and that was scored.

**Cause.** The parent's clocks run on while its files are read. That time is booked as `pause`, which never interrupts.

**Fix.** If its files have taken over a second, and it has work or timers, the parent is parked and woken, which [puts its clocks back](slow-park-runs-the-clock.md). `Interrupted` would have been an excuse that many files can earn.

**Cost.** Such a snapshot costs a trial and a wake more.

**Still open.** A parent with an outside connection or an unaccepted one, on a host with no room for the trial, or whose memory alone takes that long.

**Test.** `TestASlowSnapshotUsesUpNoTimeout`, which calls the new code, and so was not seen to fail. `test_a_long_snapshot_does_not_use_up_a_timeout` now holds a connection open, and is expected to fail, in `make known`.
