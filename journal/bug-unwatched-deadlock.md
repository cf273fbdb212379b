# No watchdog sees one sandbox's deadlock

**Ids:** KN-48. It is open.

**How it shows.** No watchdog sees a restore that never ends. Captures have one now.

**Cause.** The daemon's pulse covers only its main locks, and a restore does not run under `watched`.

**Test.** `TestARestoreThatMakesNoProgressIsGivenUp` (internal/sandbox, `make known`). It freezes a jail in mid-restore, in place of a real deadlock, and waits 130 s.

**Fix.** For restores, none has been tried since it was listed. Earlier work is in [host-processes.md](host-processes.md).
