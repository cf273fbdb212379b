# A neighbour's lazily freed memory shrinks a host

**Ids.** BH-2. Caused by the fix of [HS-4](hosts-fill-their-machine.md), whose loss of whole hosts was worse. **Found by** the independent check of 7b4c637b.

**How it shows.** A host of 2 GiB is in a cgroup (v1) of 3,200 MiB, where another program has given 2,700 MiB back with `MADV_FREE`. The third sandbox of 150 MiB is `Refused`, in two runs of two. afa1f0ce runs all six.

**Cause,** by reading. `Group.pinned` counts all that is not page cache, though the kernel can drop these pages. The host then never makes the pressure that would drop them.

**Fix.** Anonymous memory that is not on the lists of anonymous pages no longer counts.

**Test.** `TestLazilyFreedMemoryIsNotPinned`, on cgroup v1. The case was not run again on a cluster.
