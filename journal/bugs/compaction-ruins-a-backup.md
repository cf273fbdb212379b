# Compaction destroyed states that a backup of etcd held

**Ids:** OP-10. The independent check of afa1f0ce found it.

**How it showed.** A snapshot and a pause from before a backup, which nobody touched again, were `Corrupt` after its restore. Every chunk was still in the store, and the manual had the operator delete both.

**Cause.** A root holds locations, and only etcd knew where a compaction had put the new one.

**Fix** (`janitor/moves.go`). Before its swaps, a compaction stores a note of the manifests in its upload. The note is collected with that upload's last pack.
While a restore is declared, `fsck` looks there for the digest of each record that lacks a pack, reads all nodes of what it finds, and gives the record that root.
No record holds those packs, against rule 3, so the commit requires that the same restore is still declared, and with that collection stopped.

| Other options | Why not |
|---|---|
| Delete old packs later | It only narrows the window, and keeps garbage. |
| Scan the packs | Their records carry no lengths. |
| Note whole roots | A root lists its packs, and can take kilobytes. Its manifest gives that list. |

**Cost.** One object for each upload of a compaction, with 60 bytes for each state. One more listing for each collection. After a restore, `fsck` lists the store and reads the records once more.

**Limits.** A compaction by an earlier release has left no note. A state that was deleted, or replaced by a later save, is collected as before.
A store's backup that is older than etcd's lacks what was compacted between the two, as it does what was saved, so the manual gives the order.

**Test.** `TestABackupOutlivesCompactions`, and `TestABackupBringsBackWhatWasCompactedSince` in [backup_test.go](../../test/bugs/backup_test.go), which follows the manual with etcd's own snapshots. Both failed without the fix.
