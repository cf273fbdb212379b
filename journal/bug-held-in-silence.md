# A held command waits with no error

**Ids:** KN-37. It is open.

**How it shows.** While the store is full, a held command waits with no error. A fast writer can pass `--capacity`.

**Cause.** Only `inspect` gives the reason, and a hold has no end.

**Test.** None. No reproducer has been written.

**Fix.** None has been tried since it was listed. Earlier work is in [host-disk.md](host-disk.md).
