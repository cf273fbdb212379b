# A read never changes the access time

**Ids.** US-5. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** `find -atime +30 -delete` removes a file that has just been read.

**Cause.** The disk is mounted `noatime`.

**Why it stays.** No fix has been tried. `relatime` should cure only files written since the last restore, as overlayfs does not update a lower file's time. A fork would then differ from its parent.

**Test.** Expected to fail, in `make known`: `test_a_read_sets_the_access_time` in `sdk/python/tests/bugs/test_unlike_a_container.py`.
