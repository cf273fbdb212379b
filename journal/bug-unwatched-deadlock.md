# No watchdog sees one sandbox's deadlock

**Ids:** KN-48. It is open.

**How it shows.** No watchdog sees a deadlock in one sandbox's capture or restore.

**Cause.** The daemon's pulse covers only its main locks.

**Test.** None. It needs another bug to show.

**Fix.** None has been tried since it was listed. Earlier work is in [host-processes.md](host-processes.md).
