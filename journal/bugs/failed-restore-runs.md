# A restore that failed could let its programs run

**Ids.** None; it was found by reading, for [the trial restore](../trial-restore.md), which fails every restore at its last step.

**How it showed.** Only in its test. After a panic in a restore, its processes were let go as they were, until their jail was killed. A start that fails is tried again, so they could run twice.

**Cause.** The panic was caught outside the code that kills them. That code also passed over a process whose first thread had exited, and one that had been given back to its debugger. Those died only with init.

**Fix.** The panic is caught inside, and a process is killed if any of its threads is stopped, or is held by a debugger.

**Test.** `TestARestoreThatFailsLastRunsNothing` (process). Without the fix init outlived the panic in both of two runs, and in one the program ran. It has the other two kinds of process too, but neither was seen to run without its fix: init won that race in 30 runs.

**Cost.** None.

**Attempts to break it.** No independent check has tried.
