# The disk's limit depends on history

**Ids:** KN-35. It is open, but for `O_DIRECT`. **Found by** our own tests; the review of 20b9ba7 listed it.

**How it shows.** `ENOSPC` depends on history: a fork or a resume can get up to three times the limit. `O_DIRECT` shows a program the host's full disk.

**Cause.** The limit is the size of the upper layer, which is new after a restore. A file that is being written back keeps its room after it is deleted.

**Test.** Expected to fail:
- `test_a_fork_has_no_more_room_than_its_parent` in [sdk/python/tests/bugs/test_files.py](../../sdk/python/tests/bugs/test_files.py), run by `make known`

**Fix.** A write with `O_DIRECT` that the host's disk fails now interrupts its command ([bug-failing-disk.md](failing-disk.md)).

**Why the rest stays.** A fork can be charged for what it inherits with one call, `Disk.Shrink`. But ext4 decides on `ENOSPC` by itself, at each write, so deleting an inherited
file would have to give its room back before the next one. An unlink makes no request of lazyfs, and the daemon can learn of it only afterwards. So `rm big; make big`
would meet `ENOSPC` within its limit. Rewriting an inherited file in place would too, as that copies it. Either is a wrong failure for ordinary programs, where now a
program gets more room than it was promised. Only a disk that is stored as blocks has an exact limit, and [disk.md](../disk.md) has why it is not. Earlier work is in
[soak-and-review.md](../runs/soak-and-review.md).

**Cost.** The part that is fixed has that of [bug-failing-disk.md](failing-disk.md): 20 KiB of locked memory for each processor, and a command that is `Interrupted` and not scored.
No format has changed.

**Attempts to break it.** Nobody else has tried a write with `O_DIRECT` on a full host.

**Its ending: incurable on overlayfs.** No call lets user space hear of an unlink before ext4 judges the next write. So the promise is *at least* `disk_mb` of room, and the test keeps its mark.

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
