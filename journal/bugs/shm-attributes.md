# `/dev/.shm` lost attributes, and a directory there refused every capture

**Ids.** KN-25, and the part of KN-4 about `/dev/.shm`. **Found** before 20b9ba7, whose review listed it.

**How it showed.** After a fork `/dev/.shm` had its first mode again, and its files had no extended attributes. With a directory in it, a pause was
`Uncapturable`.

**Cause.** That tmpfs is not on the disk, and was saved as a flat list of regular files.

**Fix.** It is saved as a tree, with links, FIFOs and sockets' files, and with the attributes of each and of the top. Ids in ACLs and capabilities are
translated. Unlinked files and memfds keep their extended attributes in the same way (part of DSK-12). Names are made in an order that keeps that of a
listing, but for a file's second name. Inotify watches there are found too.

**Test.** The cases of `fds/testdata/memorydir.py`, and `test_shm_keeps_attributes_and_its_mode`, which failed before.

**Cost.** One more call for each unlinked file in a capture. `State` and `Attributes` have a new field each; older saves read as before.

**Attempts to break it.** An independent review parked and paused nested links, a FIFO with data, directories of mode 0, bound and dead
sockets, a removed working directory, a half-read listing with a watch, all 8,192 inodes, a default ACL and a program run from there. All held. A path
longer than `PATH_MAX` is refused by name.
