# Times and attributes change at a fork

**Ids:** DSK-12. It is open.

**How it shows.** Some `ctime`s and `mtime`s change, an `O_TMPFILE` loses its attributes, and `copy_file_range` gives `EXDEV`.

**Cause.** overlayfs: a copy-up, the second step of a metacopy, and layers on two file systems. A `Ghost` (`fds/ghost.go`) has no field for attributes.

**Test.** Expected to fail:
- `test_times_attributes_and_copy_file_range_are_as_in_the_parent` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** None has been tried yet.
