# Siblings that each read a large file in one call are lost

**Ids:** LD-4. **Found by** the independent check of afa1f0ce.

**How it showed.** 16 siblings each read 300 MiB with one `read`, on a host of 2 GiB. Ten or eleven were lost, and the host stood still for minutes.

**Cause.** The ceiling's guard freezes sandboxes, and a thread freezes only when its system call ends. One `read` faults its whole buffer in first.

**Fix.** The filter reports each `read`, `write`, `pread` and `pwrite` of 16 MiB or more. One on a regular file waits, in order, until the host has room for what it may take beside the calls under way.
A sandbox has one such call at a time. Its wait for others is the host's fault, and the call gives way to any stop. A read that has been first for a second counts as made, so that the policy parks others for it.
After two minutes in which nothing has moved it goes ahead, as it did before.

**Cost.** The filter now looks at the length of every read and write, which was not timed. A large one can get KN-15's `EINTR`, from a handler without `SA_RESTART`, in the moment before the host has heard of it.

**Attempts to break it.** The check of 4825eda9 found EC-1: one sandbox's failed reads kept pledges of four times its limit, and a neighbour's wait was scored.
Hence one call at a time, no pledge for a call that will fail, and the report as a fault (`test_failed_large_reads_hold_up_no_neighbour`).

**Still open.** The filter cannot see the lengths of `readv` and `writev`. `MAP_POPULATE` and `mlock` are not admitted either.

**Test.** `test_siblings_that_each_read_a_large_file_in_one_call_take_turns`, which was an expected failure. Its form with `readv` still is.

**Also found by that check.** EC-3, a wait for neighbours' memory that was scored, has EC-1's cure; its case was not run again.
**EC-2 is open, and caused by this fix:** glibc's `fread` and `fwrite` of 17 MiB gave `EINTR` in 5% of calls at 1,000 signals a second, and in none on afa1f0ce. Stubs should repeat them, which takes a new edition. `test_no_signal_fails_a_large_read_of_a_file` is expected to fail.
The fix stays, as we judge the old bug worse: it lost every sibling in plain use, and this takes a signal within microseconds of such a call, in a program that does not repeat it.
