# A parked sandbox with no inode left never woke

**Ids.** UCO-2. **Found by** the independent check of 9b7acf00. It is fixed.

**How it showed.** A process held a deleted file, and another had used up the disk's inodes. After a park every call was `Incompatible`, even the removal that would have freed some.

**Cause.** The park frees the deleted file's inode, and the host then steers ext4 past that number, so that no new file gets it. ext4 never looks just below its goal, so the wake could not make the file again.

**Fix.** If hardly any other inode is free, the goal goes back down while the wake runs (`lendNumbers` in `disk/numbers.go`). A wake of a sandbox with deleted files costs one more `statfs`.

**Test.** `TestASandboxWithNoInodeLeftWakes` failed without the fix.
