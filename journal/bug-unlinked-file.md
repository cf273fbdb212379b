# An unlinked file keeps a link

**Ids:** KN-31. It is open.

**How it shows.** An inherited file that is open and unlinked keeps a link, and `fchmod` and `getxattr` give odd errors.

**Cause.** The first two are how overlayfs treats a lower layer. `getxattr` is denied for speed when no file has an attribute.

**Test.** Expected to fail:
- `test_an_unlinked_file_has_no_links` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** None has been tried yet.
