# The disk's limit depends on history

**Ids:** KN-35. It is open, but for `O_DIRECT`.

**How it shows.** `ENOSPC` depends on history: a fork or a resume can get up to three times the limit. `O_DIRECT` shows a program the host's full disk.

**Cause.** The limit is the size of the upper layer, which is new after a restore. A file that is being written back keeps its room after it is deleted.

**Test.** Expected to fail:
- `test_a_fork_has_no_more_room_than_its_parent` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make known`

**Fix.** A write with `O_DIRECT` that the host's disk fails now interrupts its command ([bug-failing-disk.md](bug-failing-disk.md)). The rest was not
tried. To charge a fork for what it inherits, deleting an inherited file would have to give room back before the next write, and overlayfs tells
neither lazyfs nor the daemon of that in time. Without it `rm big; make big` would meet `ENOSPC` within its limit, which is worse. Earlier work is in
[soak-and-review.md](soak-and-review.md).

**Attempts to break it.** Nobody else has tried a write with `O_DIRECT` on a full host.
