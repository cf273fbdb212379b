# No watchdog saw a restore that never ended

**Ids:** KN-48. **Found** before 20b9ba7, whose review listed it.

**How it showed.** A start or a wake whose jail stood still waited for ever, with the sandbox's gate and one of the host's places for starts.

**Cause.** The daemon's pulse covers only its main locks, only captures had a watchdog, and a restore waits in the kernel, where no context reaches.

**Fix.** `watchRestore` calls a restore off after two minutes without progress, and that kills its jail. Progress is each piece of memory or of a file that it has
copied, and any CPU time of the jail. An outage does not count as silence. The caller gets `Unavailable`, and a parked sandbox stays parked.

**Test.** `TestARestoreThatMakesNoProgressIsGivenUp` (sandbox) freezes a jail in mid-restore, in place of a real deadlock. It was expected to fail, and waited 130 s.
It now shortens the limit to 2 s, tries until it has caught a restore, and checks the error's kind, so CI runs it.

**Cost.** A goroutine for each restore.

**Attempts to break it.** No independent check has tried.
