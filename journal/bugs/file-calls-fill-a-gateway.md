# File calls take a gateway's memory without bound

**Ids:** LD-6, which is open. **Found by** the independent check of afa1f0ce.

**How it showed.** 400 writes of 4 MiB at once killed a gateway of 4 GiB. As many reads took 3.7 GiB.

**Cause.** Bodies are decoded and forwarded with no pool, and each answer may be 4 MiB ahead of its reader.

**Status.** An attempt (50b97f89, in the history only) had large bodies wait, unread, for a pool of 192 MiB. The 400 writes then took 1,404 MiB. But 160 writes of 8 MiB from the Go client still took 2,508, which is unexplained,
and reads were not bounded, so it was not merged.

**Test.** `test_writes_at_once_fit_in_a_gateway`, expected to fail under `make known`.
