# A sandbox is displaced again and again

**Ids:** KN-36. It is open.

**How it shows.** A sandbox whose open files do not fit a host is moved again and again.

**Cause.** Only the host that displaced it remembers its size, and even that one asks for no more than `DiskLow` of free disk.

**Test.** `TestAHostDoesNotTakeBackWhatItMustDisplaceAgain` (internal/host/policy, `make known`). It drives the policy with made-up samples; no test has a real host do it.

**Fix.** None has been tried since it was listed. Earlier work is in [host-disk.md](host-disk.md).
