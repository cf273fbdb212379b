# A new file gets the number of a deleted one that is still held

**Status.** Fixed, but for the two limits below.

**Ids.** FS-1. J-5, psutil's `test_memory_maps`, has its symptom.

**Found by** the independent check of afa1f0ce.

**How it shows.** A program loads a library and deletes it. After a pause, fork or park, `dlopen` of a new library returns the old one: 17 of 24 answers were wrong, with no error.

**Cause.** glibc knows a library by its inode number, which ext4 keeps taken while the file is held. A restore makes the file under another number, and new files were numbered from the highest that still had a name.

**Fix.** A top directory's `MaxIno` is now a mark that never falls. It covers the tree that the disk began with, and every unlinked file that a capture has met. Grafts and salvages carry it on.
The field was stored already, and earlier builds obey it. A park keeps its ext4, so `Disk.Reserve` steers that above the same numbers.
We first thought parks safe, as ext4 passes over lately freed numbers. It does so only while their group has others, and the test failed for a park too.

**Limits.**
- A save of afa1f0ce does not say which numbers its unlinked files had.
- Each park may move ext4's first number up. Past the last, it would go on with the numbers of inherited files, which is worse. So halfway there (over 32,768 new files in one stay on a host) it starts again, and a held number can recur until the next pause or fork.
  Keeping the files themselves open through a park would end that, at the cost of descriptors that a sandbox could make grow. It was not tried.

**Test.** `test_a_new_library_is_not_taken_for_a_deleted_one` failed in all six of its forms without the fix.

**Cost.** One write to sysfs in a park of a sandbox with unlinked files. A family's numbers no longer fall when its newest files are deleted.
