# A long snapshot uses up a running program's own timeout

**Ids.** US-2. **Found by** the independent check of afa1f0ce.

**How it showed.** With 70,000 new directories a snapshot stopped the sandbox for 7 to 11 s. `timeout 1.5` gave exit code 124, and that was scored.

**Cause.** The parent's clocks run on while its files are read. That time is booked as `pause`, which never interrupts.

**Fix.** If the stop has taken over a second, and the parent has work or timers, it is parked and woken, which [puts its clocks back](slow-park-runs-the-clock.md).
A park is not possible with an outside connection or an unaccepted one, or on a host with no capacity for the trial. Then the running commands are `Interrupted`, and background jobs are marked if one of them had something to do meanwhile.

**The first fix was too narrow.** It counted only the time for files, and scored the result when it could not park, because a program with many files can earn `Interrupted`. It now can, if it also holds a connection open while its trainer takes a snapshot.

**Not done.** A prototype interrupted after every long stop that ended in a thaw, such as a pause that its trial refuses. That caller has had an error already. The time is in the next result's total, and counts against [`max_lost`](../max-lost.md).

**Cost.** Such a snapshot costs a trial and a wake more.

**Test.** `test_a_long_snapshot_does_not_use_up_a_timeout` holds a connection open, and was the expected failure. `TestASlowSnapshotUsesUpNoTimeout` has the park, and `TestASlowSnapshotBesideAConnectionInterrupts` the jobs.
