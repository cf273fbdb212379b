# An interrupted `ADD` of an archive fails at its second try

**Ids:** WK-7. An independent check found it.

**How it showed.** A host's daemon stood still for 2 s during the step. The build began it once more, and failed with "file already closed". A `COPY` was made again.

**Cause.** `add` (`builder/stage.go`) puts the unpacked files in place of its source, and closes them at the end of the first try.

**Fix.** Each try has its own copy of the list.

**Test.** `test_a_copy_that_a_fault_has_interrupted_is_made_again` in [test_connectors.py](../../sdk/python/tests/bugs/test_connectors.py), which failed without the fix. It depends on timing, so it runs under `make known`.

**Cost.** None known.

**Attempts to break it.** An independent check ran its test again, which passed, and built with one `ADD` of a gzipped tar and a plain file, which was right. No other fault was tried.
