# An inotify watch was taken for one on a file of another file system

**Ids.** PS-7. **Found by** our own test, on a machine whose kernel had given its anonymous inode the number 23.

**How it showed.** A snapshot of a program that watched all of `/sys` was refused on trial, with "permission denied".

**Cause.** A capture matched a watch with an open file by number and handle alone. A file of `/sys` had both in common with the inotify descriptor itself.

**Fix.** The devices must agree too, or else the program's own inotify must confirm the match.

**Cost.** One `fstat` for each watch on an open file.

**Test.** `keeps_inotify_watches_in_sys` in `fds/testdata/objects.py`. It failed without the fix on that machine; the number is fixed at boot, so no test can force it.
