# Times and attributes change at a fork

**Ids:** DSK-12. The attributes and the `mtime` are fixed. The `ctime` and `copy_file_range` are open.

**How it shows.** Some `ctime`s and `mtime`s change, an `O_TMPFILE` loses its attributes, and `copy_file_range` gives `EXDEV`.
An independent tester found that this reaches git with no write at all: a restore copies up a file that is open for writing, and `git diff-index` then calls it changed.
`test_git_calls_a_file_clean_that_is_only_held_open` in [test_directories.py](../sdk/python/tests/bugs/test_directories.py) shows it, under `make known`.

**Cause.** overlayfs: a copy-up, the second step of a metacopy, and layers on two file systems. A `Ghost` (`fds/ghost.go`) has no field for attributes.

**Test.** Expected to fail:
- `test_times_attributes_and_copy_file_range_are_as_in_the_parent` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** An `O_TMPFILE` keeps its attributes ([bug-shm-attributes.md](bug-shm-attributes.md)). The `mtime` is kept too: the daemon copies the data of
a file whose attributes are up already, as it does for a sparse one, and gives it its times back. That holds for a file with one name which lazyfs is
watching ([bug-mapping-after-chmod.md](bug-mapping-after-chmod.md)), and `TestSandbox/ReadersSeeWritesThatCopyNoData` checks it. No call sets a
`ctime`; [bug-cannot-reopen.md](bug-cannot-reopen.md) has two tries. The kernel refuses `copy_file_range` between two kinds of file system. Answering
it from the host would let it fail with `EINTR`, and was not tried.

**Attempts to break it.** Nobody else has tried the parts that are fixed.
