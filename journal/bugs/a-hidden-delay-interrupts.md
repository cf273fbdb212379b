# A delay that a restore had hidden still interrupted the command

**Ids.** DSN-4. **Found by** the review of 8c5bf625.

**How it showed.** The daemon was stopped for 1.5 s during a resume. The running command saw no gap of over 0.1 s on its clock, and was `Interrupted` 6 times of 6.

**Cause.** Accounts open before the restore, and a fault outranks its pause. The restore put the clocks back, and left the verdict.

**Fix.** When a restore has put back all of the sandbox's time on this host, the faults of that time become `pause`, and interrupt and mark nothing. `max_lost` still sees them.
An interruption for anything but lost time stays. So do all, if a process waits for a time on the wall clock. A wake puts no clock back, and is unchanged.

**Cost.** None.

**Test.** `TestADelayThatARestoreHidesIsAPause` in `internal/sandbox/stall`.
