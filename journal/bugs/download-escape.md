# `download` wrote outside its destination

**Ids:** SEC-1, DSK-2; and CL-20's name that is not UTF-8. **Found by** the review of 20b9ba7.

**How it showed.** A sandbox chose the path, bytes and execute bits of any file on the caller's machine, and `download` returned normally.
Harbor's `download_dir` is this call.

**Cause.** A listing shows every name that is not UTF-8 with U+FFFD, so a directory and a link could arrive under one name. The SDK made the link,
and then wrote through it by path. A file system that ignores case allows the same with `a` and `A`.

`forkyard cp` had a sibling. It opened its `os.Root` at DESTINATION/NAME, which an earlier copy may have left as a link. Running the same command twice was enough.

**Fix.** The SDK walks each path a name at a time from the destination's descriptor, with `O_NOFOLLOW`, and creates files with `O_EXCL`. What is in the way
is unlinked, and never written through. It remembers the inodes that it has made, so a name that the local file system takes for an earlier one is left out
and reported, as is a name or a link's target that is not UTF-8. Pieces of zeros become holes, so a sparse file cannot fill the caller's disk.
The CLI opens its root at the directory that the caller named. The Go client and the Inspect provider write no local files.

**Test.** `sdk/python/tests/test_download.py` and `internal/cli/testdata/cp.sh`. All four Python tests and the script failed without the fix.
No test uses a file system that ignores case.

**Cost.** Downloading a directory needs `dir_fd`, which Python lacks on Windows. A file that exists is replaced by a new inode.

**Attempts to break it.** An independent review tried links through links, names that differ only in a byte that is not UTF-8, a second download that turns the first's links
into directories, a setuid file, and 1,500 levels. Nothing outside was touched, and no link led out.
