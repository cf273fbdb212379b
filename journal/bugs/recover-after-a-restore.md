# After a restore, `recover` called a running sandbox lost

**Ids.** OPS-6, class D. It is fixed. **Found by** the independent check of 8c5bf625.

**How it showed.** A sandbox had been resumed after a restore of etcd, and had answered a command. `recover` raised `SandboxLost` until its next save.

**Cause.** The gateway tested `FromBackup`, which only a save clears.

**Fix.** It tests `WentBack`, which a resume ends. A handle from before the restore is refused for its generation. It costs nothing.

**Test.** `TestAStateFromABackupIsRecoveredOnlyOnceItHasBeenResumed` failed without the fix.
