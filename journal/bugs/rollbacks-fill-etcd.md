# Rollbacks fill etcd, and every host freezes

**Ids:** GO-6. An independent check found it.

**How it showed.** One sandbox was rolled back again and again. No call was `Refused`, and etcd raised `NOSPACE`. The host froze, and a neighbour's pause was `Unavailable`. That lasts until an operator clears the alarm.
A record of 30 KB and a quota of 16 MiB stood in for many records.
That breaks P12 and P45, and what operations.md says: that the last third of etcd's quota is for pauses.

**Cause.** Each rollback writes the record anew, and etcd keeps every version for minutes. The fix of [PR-6](full-etcd.md) counts updates and resumes, but `Rollback` (`gateway/records.go`) does not call `AdmitRewrite`.

**Fix.** A rollback is refused above two thirds of the quota, as an update is, unless it repeats one that has been made.

**Test.** `TestRollbacksDoNotFillEtcd` (test/bugs), which ended in `NOSPACE` without the fix. `test_calls_to_one_sandbox_leave_etcd_room_for_pauses` in [test_restores_and_quotas.py](../../sdk/python/tests/bugs/test_restores_and_quotas.py) showed the bug, and passes, under `make known`.

**Cost.** One more read of etcd for each rollback.

**Attempts to break it.** An independent check rolled eight sandboxes back at once, and mixed in pauses and wakes. All were refused at about 11 of 16 MiB, and a neighbour's pause succeeded.
By reading, a repeat can be refused just as etcd passes that level, while its first try is under way and then succeeds. That has no test.
