# Directories' link counts, times and places change after a fork

**Ids:** TC-4. It is open. An independent check found it.

**How it shows.** After a fork or a resume, a first write to an inherited file changes the link count of every directory above it to 1, and gives each a new `ctime`.
`seekdir` to a place that `telldir` gave before the fork reads other entries. Neither happens after a snapshot or a park.

**Cause.** A copy-up makes the file's ancestors anew, and overlayfs reports one link for a directory that is in both layers. The stubs' `stat` could not know the right count.
A place is ext4's hash before a fork and overlayfs's index after it, and `fds/directory.go` translates only a descriptor's present offset.

**Test.** Expected to fail, in [test_directories.py](../../sdk/python/tests/bugs/test_directories.py), under `make known`: `test_a_write_leaves_the_directories_above_its_file_alone` and `test_a_place_in_a_directory_can_be_sought_again`.

**Why it stays.** No call sets a `ctime` ([DSK-12](times-and-attributes.md)). Overlayfs itself writes the 1, and numbers the places of a directory that is in both layers from zero, whatever the layers
say; it does both under Docker too. A directory now keeps its order ([KN-29](listing-order.md)), so lazyfs could give ext4's hashes as places, at 8 bytes a name. But they would hold only until
the directory is first changed, and a restore changes it if a file in it is open for writing.

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.

**Its ending: incurable.** The link count and the places are made by overlayfs in the kernel, and no call sets a `ctime`. The tests keep their marks.

**Checked again.** [Only part of this is proved](../limits-or-bugs.md) to have no cure. That part is in the manual, and the rest is on the list of known issues.
