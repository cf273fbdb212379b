# Some calls begin again after a restore

**Status.** [a-stop-ends-a-call.md](../a-stop-ends-a-call.md) says what has no cure, and what a new stub ended. What follows is the record up to then.

**Ids:** KN-33, which was among the known issues of 20b9ba7. Fixed: a ping's reply, `pwritev2`, `recvmmsg`, `sendmmsg` of datagrams, the timeout for receiving in a process with one thread, and a stopped job in the vDSO. The rest is open. **Found** before 20b9ba7, whose review listed it.

**How it shows.** After a restore a socket's timeout starts afresh, four calls may return short, a ping's reply is lost, and a thread in the vDSO may misread the clock.

**Cause.** The kernel offers no way to read or set how far those had got.

**Fix.** A ping socket is emptied, and its replies are sent to it again through a raw socket. The three calls finish in the stub that finishes a `write`.
A lone thread that waits to receive or accept on a socket with a timeout spends what is left of that in a `ppoll`, whose deadline captures keep, and then makes its call again or gets `EAGAIN` (`process/receive.go`).
A thread that job control has stopped in the vDSO is stepped out of it, and so runs none of the program's own code.

**Still open.**
- The timeout in a process with several threads. The stub was first given to those too; see below.
- The timeout for sending. `ppoll` reports room only once a third or more of the buffer is free, but a `send` that times out takes whatever room there is. The same stub would turn such a success into `EAGAIN`, which is worse than a late one.
- `recvmsg` with room for control messages, under `MSG_WAITALL`: the kernel has overwritten the size of that room by the time the thread stops.
- `sendmmsg` on a stream. Its last message may be half sent, so finishing it needs a stub that walks the program's iovecs and then mends its count. That was not built.
- A signal handler that has interrupted the vDSO and then waits. The reading lies in its frame, in registers that differ with each build of the kernel, and cannot be run without returning from the handler.

**Test.** `keeps_unread_replies_to_pings` and `keeps_calls_that_are_half_done` in `fds/testdata/waiting.py`, and `socket_timeout` and `stopped_in_the_vdso` in `TestMemorySurvivesSteps`. All failed without the fix.
`keeps_a_read_with_a_timeout_on_its_own_socket` failed with the first form of the stub. Expected to fail, and run by `make known`:
- the rows `threads` and `send` of `test_a_sockets_timeout_does_not_begin_again` in [test_memory_and_clocks.py](../../sdk/python/tests/bugs/test_memory_and_clocks.py)
- in [test_caught_midway.py](../../sdk/python/tests/bugs/test_caught_midway.py): five rows of `test_a_call_that_is_half_done_finishes_whole`,
  and the row `handling` of `test_a_process_that_is_stopped_in_the_vdso_reads_the_clock_rightly`

**Cost.** A stop reads two more files of `/proc` for each thread that waits in a `read`, a receive or an `accept`. A process that has a timeout there gets one more page of our code, and `/proc/PID/syscall` shows `ppoll`.
An unread reply to a ping gets a new timestamp, in the original too. Older kernels leave an interrupted `recvmmsg` as the socket's error, so that is taken;
a real error is lost if it ends a blocking call in the very moment of the stop.

**Attempts to break it.** An independent review ran each case through a snapshot, a fork, a pause and a park: nine replies to pings, in both families and on `eth0`, which held.
An independent check tried the first form of the timeout for receiving through snapshots, forks, parks and a pause. Its expiry, six threads in `accept`, `shutdown`, a signal,
and descriptors in a message held. Three things broke that were right before (BP-1): a thread that was cancelled in our `ppoll` skipped its C++
destructors, so its mutex stayed locked; if another thread closed the socket, the call got `EBADF`, or read the file that had taken the number; and a stop and
continue no longer gave `EINTR`. The first two need a second thread, so such processes are left alone again. The third remains for a lone thread, whose call just goes on. Sixteen stopped jobs that spin on the clock, with threads, blocked `SIGTRAP` and pending signals, held. The three calls that
finish in the stub were only read.
Another check reran BP-1's script after that, which passes. A lone thread's wait held through a snapshot, a fork, and a park and a pause, ended by data, a signal, `shutdown` at either end, or its timeout.

**Also expected to fail,** under `make known`: `test_a_stop_and_a_continue_still_end_a_receive_with_a_timeout` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
