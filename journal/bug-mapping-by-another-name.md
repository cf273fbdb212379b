# Two more mappings keep old bytes

**Ids:** DSK-10. It is open.

**How it shows.** A shared mapping of an inherited file keeps the old bytes if the file is written by another of its names. It gives `SIGBUS` if the file was empty and
renamed.

**Cause.** `copyUpWritten` (`fds/mapping.go`) matches readers with writers by path. For an empty file whose attributes are up already, overlayfs asks lazyfs nothing.

**Test.** Expected to fail:
- `test_a_mapping_shows_a_write_through_another_name` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`
- `test_a_mapping_shows_an_empty_file_that_is_renamed_and_written` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** None has been tried yet.
