# A stale copy runs when its host wakes

**Ids:** CHK-7, KN-41. It is open.

**How it shows.** A stale copy runs for a moment when its frozen host wakes, in 10 of 16 watched cases. None answered or saved.

**Cause.** At the thaw, sandboxes are scheduled before the warden that would stop them.

**Test.** None. It is shown by `make promises PROMISE_FLAGS="-scenes frozen -rounds 3 -promises P22"`, which has no mark.

**Fix.** None has been tried since it was listed. Earlier work is in [stale-copies.md](stale-copies.md).
