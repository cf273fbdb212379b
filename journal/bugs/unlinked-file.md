# An unlinked file keeps a link

**Ids:** KN-31. It is open. **Found by** our own tests; the review of 20b9ba7 listed it.

**How it shows.** An inherited file that is open and unlinked keeps a link, and `fchmod` and `getxattr` give odd errors.

**Cause.** The first two are how overlayfs treats a lower layer. `getxattr` is denied for speed when no file has an attribute.

**Test.** Expected to fail:
- `test_an_unlinked_file_has_no_links` in [sdk/python/tests/bugs/test_files.py](../../sdk/python/tests/bugs/test_files.py), run by `make test`

**Attempts.** On a bare overlay, a file whose attributes are copied up before the unlink has no link afterwards, and `fchmod` works. But nothing tells us of an unlink beforehand: it makes
no request of lazyfs. Copying up every file that is opened for reading would give each a new `ctime`, which git and backup tools notice. Reporting `unlink` and `rename` through seccomp would let
them fail with `EINTR` ([KN-15](answered-calls.md)). Docker's overlay answers as ours does for the files of an image.

`getxattr` is exact on the mount that trees with attributes use. Moving every tree there was measured: overlayfs then asks lazyfs at each lookup, and `git status` took 120 ms against 55
([disk.md](../disk.md)). That was not kept, since `EOPNOTSUPP` is an answer that programs must take from any file system without attributes.

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.

**Its ending: incurable.** Overlayfs answers for a lower file from the lower layer, which siblings share and which hears of no unlink. Each way round changes what ordinary programs see. The test keeps its mark.

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
