# A change to an inherited file with two names makes a salvage fail

**Ids.** FS-8. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** After `git add` in a local clone and a crash, `resume(salvaged=True)` is `Invalid`.

**Cause.** `refuseIndexed` (`disk/remains.go`) gives up the whole disk for any entry of overlayfs's index, even a change of times.

**Why it stays.** No fix has been tried.

**Test.** Expected to fail, in `make known`: `test_files_are_salvaged_after_a_hard_link_was_touched` in `sdk/python/tests/bugs/test_steered_by_a_rollout.py`.
