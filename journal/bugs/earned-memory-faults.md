# A sandbox could earn a fault with its memory

**Ids.** SEC-13, KN-7. The pipeline that waits in `splice` is in [bug-earned-faults.md](earned-faults.md). **Found by** the review of 20b9ba7.

**How it showed.** `cat /dev/zero >>/dev/.shm/x`, repeated, ended as `SandboxLost`. A snapshot with a memfd of 7 EiB, or with all addresses reserved, was `Unavailable`. A trainer scores neither.

**Cause.** Every death of init was a loss, though the kernel kills init once memory that belongs to no process fills the sandbox's own limit. The other two errors had no kind, and so were taken for an outage.

**Fix.** If init dies just after an overrun of the sandbox's own limit, and of none above it, the sandbox ends as `OutOfMemory`. A command that cannot start for want of memory at that limit gets the same.
Shared memory of over 256 TiB, and an address space with no gap of 16 GiB, are `Uncapturable` by name, and the sandbox runs on.

**Test.** `TestASandboxEarnsNoFaultWithItsMemory`. Each of its four cases got the fault without the fix.

**Cost.** Those two states cannot be saved, as before. If something else kills init within 10 s of the sandbox passing its own limit, that is taken for the sandbox's doing.

**Attempts to break it.** An independent review tried huge memfds, files and System V segments, 32 TiB of shared memory, the limits on mappings and on addresses, and full message queues. Each gave `Uncapturable` or `OutOfMemory`.
