# Siblings that each read a large file in one call are lost

**Ids:** LD-4. **Found by** the independent check of afa1f0ce.

**How it showed.** 16 siblings each read 300 MiB with one `read`, on a host of 2 GiB. Ten or eleven were lost, and the host stood still for minutes.

**Cause.** The ceiling's guard freezes sandboxes, and a thread freezes only when its system call ends. One `read` faults its whole buffer in first.

**Fix.** The filter reports each `read`, `write`, `pread` and `pwrite` of 16 MiB or more. One on a regular file waits, in order, until the host has room for what it may take beside the calls under way.
That time is the sandbox's wait for a turn, and the call gives way to any stop. A read that has been first for a second counts as made, so that the policy parks others for it.
After two minutes in which nothing has moved it goes ahead, as it did before.

**Cost.** The filter now looks at the length of every read and write, which was not timed. A large one can get KN-15's `EINTR`, from a handler without `SA_RESTART`, in the moment before the host has heard of it.

**Still open.** The filter cannot see the lengths of `readv` and `writev`. `MAP_POPULATE` and `mlock` are not admitted either.

**Test.** `test_siblings_that_each_read_a_large_file_in_one_call_take_turns`, which was an expected failure. Its form with `readv` still is.
