# A read never changes the access time

**Ids.** US-5. It has no fix on overlayfs, and is in the manual. **Found by** the independent check of afa1f0ce.

**How it shows.** `find -atime +30 -delete` removes a file that has just been read.

**Cause.** The disk is mounted `noatime`.

**What was tried.** With `relatime` on the overlay's mount, a read set the time of a file that the sandbox had written. In a fork the same read of the same file did not, as overlayfs never updates a lower file, under Docker either.
A pause would then change what a program does, which is worse than one answer everywhere, so it was taken back. lazyfs cannot keep the times: siblings share it, and it does not hear of cached reads.

**Why it has no fix.** After a fork or resume every file lies in the lower layer. On a bare overlay on Linux 7.3, over a lower layer that keeps access times itself:

| Mount | A read of an upper file | A read of a lower file | `touch -a` of a lower file |
|---|---|---|---|
| `relatime` | sets it | does not | sets it, and changes the `ctime` |
| `strictatime`, with or without `metacopy` | sets it | does not | sets it, and changes the `ctime` |

So no option makes the kernel do it, and if we did it for the kernel, every read would change a `ctime` and make git's index stale. That leaves a choice of two wrong answers:
times that move until the first pause and then stand, or `noatime`, which is the same everywhere and which `/proc/mounts` declares.

**Test.** Expected to fail, in `make known`: `test_a_read_sets_the_access_time` in `sdk/python/tests/bugs/test_unlike_a_container.py`.
