# A backup wrote through links, and a mistyped URL put a secret in a directory's name

**Found by** the checks of 8c5bf625 on guards and on the operator's tools, among their smaller faults. The last was read in the code, and not run.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A link at `etcd.db.unchecked.part` made `backup` overwrite a file outside its directory. | etcd's client opens that name as it finds it, as a directory store does its folders. | A backup refuses a directory that has a symbolic link at its top or under `store`. | `TestABackupFollowsNoLink` |
| `backup` panicked on a damaged earlier `etcd.db` whose checksum was right. | bbolt trusts its file. | Its panic or fault is an error, so the backup replaces that file. | `TestABackupReplacesADamagedOneWhoseChecksumIsRight` |
| `backup` of a cluster at level 2 said that etcd holds no cluster. | Opening the copy tried to raise its level. | A copy is opened at the level that it has. | `TestAClusterBelowTheOldestLevelCanBeBackedUp` |
| `--store s3:/KEY:SECRET@...` made a directory of that name. | Anything without `://` was a path. | A relative path that begins with `s3:` or `s3//`, or has `:` and then `@`, is refused without being quoted. | `TestAMistypedURLMakesNoDirectoryAndShowsNoSecret` |
| `export` wrote a sandbox's variables to a file that everybody could read. | It used the default mode. | A new file has mode 0600, as with `docker save`. | `TestScripts/export` |
| A rollback forgot that its snapshot had not been restored on trial. | The field was not copied. | It is. | `TestARollbackKeepsWhyItsSnapshotWasNotTried` |

**Cost.** A backup whose `store` was a link to another disk is now refused: name a directory on that disk, which may itself be a link.
The check comes once, at the start, so it does not stop somebody who can write to the directory while a backup runs.
