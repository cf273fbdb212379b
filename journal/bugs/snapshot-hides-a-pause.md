# A later snapshot made our providers score a timeout that a pause had used up

**Ids:** UK-2. An independent check found it.

**How it showed.** A Harbor trial was held for 7 of its 9 s, and resumed. If anybody then took a snapshot of it, even by `forkyard diff`, its timeout was a valid 0.

**Cause.** A trial knew of a pause only in that its last saved state had no name, and a snapshot gives it one again.

**Fix.** `Sandbox` shows the record's `epoch`, which every resume raises, and a trial compares it with the one that it began with.

**Test.** `test_a_later_snapshot_hides_no_pause`, which failed without the fix.

**Cost.** A new field in the API and in `SandboxInfo`.

**Attempts to break it.** An independent check ran Harbor with a timeout that passed after a pause and a snapshot, which had no reward, where 4cffd5c gave 0. A timeout with no pause was still scored 0, after a snapshot and with `fork=false`.
