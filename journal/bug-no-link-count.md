# A failed write to a hard link prevents every capture

**Ids:** DSK-8. It is open.

**How it shows.** Every save fails once a write to an inherited hard link has met a full disk.

**Cause.** overlayfs has put the copy into its index, and then had no block for the `nlink` attribute. `disk/links.go` takes that for an error.

**Test.** Expected to fail:
- `test_a_failed_write_to_a_hard_link_leaves_a_disk_that_can_be_saved` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make known`

**Fix.** None has been tried yet.
