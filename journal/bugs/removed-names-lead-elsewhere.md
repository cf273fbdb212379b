# What has lost its name can come back in the wrong place

**Ids.** WC-4. It is fixed, and XC-2 with it. **Found by** an independent check.

**How it showed.** After a fork or a park:
- A file in `/dev` had two names, and the one by which it was open had been removed. Writes through the descriptor no longer showed under the other name.
- A process sat in `a/b` while `a` was removed and made again. Its `..` was the new `a`, and not an empty, removed one. If `a` had become a file, it was `/`. So it was for a tree in `/dev`, even with no new `a`. That is left over from UC-6.

**Cause.** `search` (`fds/directory.go`) passes over `/dev`, which is on the disk, so `otherName` finds nothing and the file is saved as one with no name. `ghostDirectory` and `keepRemovedParents` (`fds/ghost.go`) find the parent by its path, and do not check that it is the same directory.

**Fix.** `search` enters `/dev`, and passes over only its mounts. `keepRemovedParents` follows the directory's own `..` until it comes to one that its path still leads to. If the name below that is taken, the removed parents are made under a temporary one.

**Test.** `keeps_the_other_name_of_a_file_in_dev` and `keeps_removed_parents_apart_from_what_has_their_names` in `fds/testdata/strays.py` failed before. `test_a_write_reaches_the_other_name_of_a_file_in_dev` and `test_the_parent_of_a_removed_directory_is_not_another` in [test_sockets_and_names.py](../../sdk/python/tests/bugs/test_sockets_and_names.py) now pass.

**Cost.** Where a removed parent's name is in use again, `/proc/PID/cwd` shows the temporary name after a restore. A capture makes one more `stat` for each removed parent. Beyond 32 of them, or within a few bytes of `PATH_MAX`, `..` is as before.

**Attempts to break it.** An independent check parked and forked 13 kinds of removed directory: in `/dev` and `/dev/shm`, inherited, renamed, on a full disk, and with a link or a directory under a parent's name. All were restored, and `..` was right but for a tree 40 deep, as said above. So were second names and watches in `/dev` and `/dev/shm`.
