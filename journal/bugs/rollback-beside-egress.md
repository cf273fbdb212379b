# A rollback that cannot restore beside egress has thrown the state away

**Status.** Fixed.

**Id.** FN-1. **Found by** the check of 474dba26. afa1f0ce has it too.

**How it showed.** With the network closed, a program binds UDP's port 53 on all addresses, and a snapshot is taken. A sandbox with egress is rolled back to that, without `force`.
The call was `Incompatible`, but the sandbox was in its next generation, could not start, and had lost what an acknowledged pause had saved. That broke P105, 3 times of 3.

**Cause.** The commit of a rollback cannot be undone, and there were five ways to reach it without a faithful trial.

| Way | How we knew |
|---|---|
| The trial had no network and no services, so nothing held UDP's port 53 ([CX-7](relay-takes-port-53.md)) or TCP's ports 1 and 2. | Tests: resident, parked and paused, with each port |
| A sandbox that had started from that very snapshot skipped the trial, although `update` had opened egress since. | A test |
| A sandbox with no live instance, as after a start that has failed, got no trial. | A test |
| If the first read of the snapshot's record failed and the second did not, there was no trial. | By reading |
| If the snapshot was compacted or replaced during the trial, the trial's failure was ignored, or its success counted for another state. | By reading |

**Fix.** `host/rollback.go` reads the record once, restores it on trial with the sandbox's whole spec, and commits only if that record is unchanged. Otherwise it starts over. The trial no longer needs an instance.

| Option for a sandbox's own start | Verdict |
|---|---|
| Skip the trial if the network is unchanged (the prototype) | It passes the tests. But the shortcut had already caused [RK-1](rollback-after-files-alone.md), and it cannot see that the store has lost a pack since the start. |
| Always make the trial | Chosen. It removes a field and a special case, and costs what a rollback to any other snapshot already paid. |
| Restore once beside the old instance, and commit just before the programs run | Not built. It would halve every rollback, but needs a second restore whenever etcd or the witness is slow. |

**Cost.** A rollback to the sandbox's own start, with one Python process, took medians of 26, 54 and 32 ms, against 22, 17 and 26 (alternating runs of 30, on a busy machine). Others cost what they did.

**Limit.** A restore is lazy, so a damaged page or file that no restore reads is still found only when a program asks for it.

**Tests.** `sdk/python/tests/bugs/test_rollbacks.py`. All three failed without the fix.
