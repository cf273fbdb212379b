# Destroying paused siblings one by one, growing records, or a restore took etcd to `NOSPACE`

**Ids.** OPR-4, OPR-2, OPR-6. **Found by** the second check of 8c5bf625's tools for operators, with quotas of 4 and 16 MiB.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| OPR-4 | 653 single destroys took etcd from a tenth of its quota to the alarm. | Each wrote its whole group again. Deletions are never refused, and history was compacted only after minutes. | Above three quarters of the quota, a janitor compacts the history at once. Above five sixths, a change to a member of a group first waits up to 5 s for that. |
| OPR-2 | Updates grew the records to two thirds of the quota, and a pause could not write them again. | Any change to an existing record counted as a rewrite. | One that grows a sandbox's labels and settings past 256 bytes needs the room that a new record does. |
| OPR-6 | The take-over of a backup from just after a pause hung at the alarm. | A restore writes every record again, on top of the history in the backup. | If etcd is over a third full, the restore first compacts the history. |

For OPR-4, one option was to dissolve a group into single records at its first such change. That changes every sibling's revision under its host, and takes far more room than a group that is about to be deleted.
To refuse deletions would leave a full cluster no way out. The wait has a bound for the same reason.

**Cost.** An urgent compaction fails a collection or a check that is reading an earlier revision, which then starts again or is repeated by its caller. Large updates are refused from a third of the quota on, and no longer from two thirds.

**Tests.** `TestDestroyingSiblingsOneByOneFitsEtcdsQuota`, `TestGrowthIsRefusedAsNewRecordsAreAndASalvageNever` and `TestARestoreFitsEtcdsQuota`.
