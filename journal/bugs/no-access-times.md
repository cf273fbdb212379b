# A read never changes the access time

**Ids.** US-5. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** `find -atime +30 -delete` removes a file that has just been read.

**Cause.** The disk is mounted `noatime`.

**What was tried.** With `relatime` on the overlay's mount, a read set the time of a file that the sandbox had written. In a fork the same read of the same file did not, as overlayfs never updates a lower file, under Docker either.
A pause would then change what a program does, which is worse than one answer everywhere, so it was taken back. lazyfs cannot keep the times: siblings share it, and it does not hear of cached reads.

**Test.** Expected to fail, in `make known`: `test_a_read_sets_the_access_time` in `sdk/python/tests/bugs/test_unlike_a_container.py`.
