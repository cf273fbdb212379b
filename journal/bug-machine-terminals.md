# Sandboxes can use up the machine's terminals

**Ids:** KN-43. It is open.

**How it shows.** About 24 sandboxes can use up the machine's terminals, and others' terminals and restores then fail.

**Cause.** Each may have 128, and nothing raises `kernel.pty.max`.

**Test.** None. It would take every terminal of the machine that runs it.

**Fix.** None has been tried yet.
