# A change to an inherited file with two names makes a salvage fail

**Ids.** FS-8. **Found by** the independent check of afa1f0ce.

**How it shows.** After `git add` in a local clone and a crash, `resume(salvaged=True)` is `Invalid`.

**Cause.** `refuseIndexed` (`disk/remains.go`) gives up the whole disk for any entry of overlayfs's index, even a change of times.

**Fix.** lazyfs puts a file's number in its handle's generation, and overlayfs names the entry after the handle. A salvage reads it there.
It still refuses an entry whose number is over 32 bits, or that an older build has left.

**Test.** `test_files_are_salvaged_after_a_hard_link_was_touched`, which was an expected failure.
