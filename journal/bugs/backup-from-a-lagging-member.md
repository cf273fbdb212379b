# A backup exited with 0, and lacked acknowledged saves

**Ids.** GRD-5. **Found by** the check of 8c5bf625's guards.

**How it showed.** With one address for all of etcd's members, and one member cut off, a backup lacked a snapshot from before it began. It replaced a good backup.

**Cause.** A member sends a snapshot from its own disk, with no quorum. The backup made a linearizable read first, but on another connection, which the balancer led to another member.

**Fix.** The saved file must reach the revision at which this backup took its lock. If it does not, the backup tries again, three times in all, and then fails and says to give every member's URL.

**Cost.** The file's checksum is verified twice.

**Test.** `TestABackupTakesNoSnapshotFromAMemberThatIsBehind`.
