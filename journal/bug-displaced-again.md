# A sandbox is displaced again and again

**Ids:** KN-36. It is open.

**How it shows.** A sandbox whose open files do not fit a host is moved again and again.

**Cause.** Only the host that displaced it remembers its size.

**Test.** None. No reproducer has been written.

**Fix.** None has been tried since it was listed. Earlier work is in [host-disk.md](host-disk.md).
