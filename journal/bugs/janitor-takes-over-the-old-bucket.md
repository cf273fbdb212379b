# In a restore into a new bucket, a janitor with the old URL takes the old bucket over

**Id.** UOP-4, which is open. **Class** B. **Found by** the check of 9b7acf00's tools for operators. 8c5bf625 has it too.

**How it showed.** In the manual's restore, one of two janitors still had the old URL. The other started first, and `status` showed both alike. `fsck --take-over` went to the one with the old URL,
and listed as `affected` a snapshot that was whole in the new bucket. The manual says to delete what `fsck` lists. `status` then told every correct role that its store was wrong, and no host took work.
If nothing had been collected from the old bucket, the take-over exited with 0.

**Cause.** [The fix of OPS-1](old-bucket-declares-a-restore.md) judges a store only if it is ahead of etcd. Once a janitor has declared the restore, the old bucket no longer is: the new era outranks its witnesses,
and counts are ignored until the take-over. So only the take-over's own mark tells the buckets apart, and the gateway gives that call to whichever janitor it last heard.

A unit test shows a second form. After the take-over, the restored cluster counts through the numbers that the old bucket has used. While the two counts are equal, and no save has been published, a janitor with the old URL passes for right.

**Workaround.** Check every janitor's URL before the take-over, as [the manual](../../docs/backup.md#restore-a-backup) now says. Afterwards, delete nothing: stop that janitor, and run `fsck` again.

**Fixes to try.** Note in etcd that the restore was declared from a backup's mark, and call a store without that mark wrong until the take-over. Or refuse a take-over unless every live janitor sees its claim.

**Test.** `TestAJanitorWithTheOldBucketTakesNothingOver`, which is expected to fail.
