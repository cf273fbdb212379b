# Siblings that each read a large file in one call are lost

**Ids:** LD-4, which is open. **Found by** the independent check of afa1f0ce.

**How it showed.** 16 siblings each read 300 MiB with one `read`, on a host of 2 GiB. Ten or eleven were lost, and the host stood still for minutes.

**Cause.** The ceiling's guard freezes sandboxes, and a thread freezes only when its system call ends. One `read` faults its whole buffer in first.

**Status.** No fix has been tried. The filter could report very large calls, so that each is admitted before it begins. That brings KN-15's `EINTR`, and misses `readv`.

**Test.** `test_siblings_that_each_read_a_large_file_in_one_call_take_turns`, expected to fail under `make known`.
