# Reads that wait for more came back short

**Ids.** TC-1. An independent check found it. What is left is listed under [KN-33](calls-after-restore.md).

**How it showed.** A `recv` with `MSG_WAITALL` and any other flag, such as `MSG_NOSIGNAL`, returned the part that it had at every capture, in the parent too. So did a read under `SO_RCVLOWAT`, and one of a terminal with a `VMIN` above 1.

**Cause.** A stop ends such a call as a signal does. Only `MSG_WAITALL` alone was finished in our stub.

**Fix.** Only the flags that change what a receive takes or waits for are compared. A peek has taken nothing, and is made again. A `read` or `recv` that is below its minimum asks the stub for just what is missing (`process/transfer.go`).

**Still open.** Those two minimums and the peek in calls with iovecs, where the stub would go on through all of them; and `VMIN` together with `VTIME`, whose timer runs only once a call has its first byte, so that the rest could wait for ever.

**Test.** `keeps_reads_that_wait_for_more` in `fds/testdata/waiting.py`, whose six reads were all short without the fix. Expected to fail: the rows `readv`, `peek` and `vtime` of
`test_a_call_that_is_half_done_finishes_whole` in [test_caught_midway.py](../../sdk/python/tests/bugs/test_caught_midway.py).

**Cost.** A few calls for each thread that a stop finds returning from a read.

**Attempts to break it.** An independent check reran the six first cases through a snapshot and a fork, which held, as did an end of file below `SO_RCVLOWAT`
and `MSG_WAITALL` under a timeout. A read of 100 bytes with a minimum of 20, which had 10 and was then sent 50, returns 20 where it would have returned 60; that
is still its minimum.
