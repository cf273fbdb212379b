# File calls take a gateway's memory without bound

**Ids:** LD-6. **Found by** the independent check of afa1f0ce.

**How it showed.** 400 writes of 4 MiB at once killed a gateway of 4 GiB. As many reads took 3.7 GiB.

**Cause.** Bodies are decoded and forwarded with no pool, and each answer may be 4 MiB ahead of its reader.

**Fix.** Bodies of over 64 KiB wait, unread, for a pool of 64 MiB: one for writes, one for commands and one for input. A call that has kept its room for 15 s while another waits is `Unavailable`, and is repeated,
so writes to a held sandbox do not stop the rest. At most 64 reads of over 64 KiB are open at hosts, and small ones pass them. An earlier attempt (50b97f89) had pools of 192 MiB, which was too much.

**Cost.** A large read that finds none of those ending for a minute is `Unavailable`. Commands' output that nobody reads is not counted here.

**Test.** `test_writes_at_once_fit_in_a_gateway` and `test_reads_at_once_fit_in_a_gateway`, in which the gateway took 3,342 and 2,364 MiB without the fix, and `TestWritesThatWaitForTheirSandboxGiveWayOnlyToOthers`.
