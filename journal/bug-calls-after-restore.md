# Some calls begin again after a restore

**Ids:** KN-33. A ping's reply, `pwritev2`, `recvmmsg` and `sendmmsg` of datagrams are fixed. The rest is open.

**How it shows.** After a restore a socket's timeout starts afresh, four calls may return short, a ping's reply is lost, and a thread in the vDSO may misread the clock.

**Cause.** The kernel offers no way to read or set how far those had got.

**Fix.** A ping socket is emptied, and its replies are sent to it again through a raw socket. The three calls finish in the stub that finishes a `write`.
Still open, and not tried: a socket's timeout, the vDSO, `sendmmsg` on a stream, and `recvmsg` with room for control messages. The kernel has overwritten the size of that room by the time the thread stops.

**Test.** `keeps_unread_replies_to_pings` and `keeps_calls_that_are_half_done` in `fds/testdata/waiting.py`. Both failed without the fix. Expected to fail, and run by `make known`:
- `test_a_sockets_timeout_does_not_begin_again` in [test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py)
- in [test_caught_midway.py](../sdk/python/tests/bugs/test_caught_midway.py): two rows of `test_a_call_that_is_half_done_finishes_whole`,
  and `test_a_process_that_is_stopped_in_the_vdso_reads_the_clock_rightly`, which stops a process at each instruction there

**Cost.** An unread reply to a ping gets a new timestamp, in the original too. Older kernels leave an interrupted `recvmmsg` as the socket's error, so that is taken;
a real error is lost if it ends a blocking call in the very moment of the stop.

**Attempts to break it.** A reviewer who did not write the fix ran each case through a snapshot, a fork, a pause and a park: nine replies to pings, in both families and on `eth0`, which held. Nobody has tried the calls.
