# A blocked call moved to whatever had its descriptor's number

**Status.** XC-3 is fixed, and its tests pass ([unread-input.md](../unread-input.md)). The rest has no cure: [a-stop-ends-a-call.md](../a-stop-ends-a-call.md). What follows is the record up to then.

**Ids.** UC-3, XC-3. It is fixed for regular files of the disk, unless the call was on a socket with a timeout, and open for the rest. **Found by** an independent check.

**How it showed.** A thread waited in `read`, `write` or `accept`, and another closed that descriptor, as many test fixtures do to stop a server. Left alone, the thread sleeps on. After a snapshot, a fork or an offload
it read a data file's bytes, wrote into a result, or answered a new server's clients.

**Cause.** A stop ends the call, which drops its reference to the description. The restart looks the number up again. `SIGSTOP` does the same on any Linux.

**Fix.** No wait for a regular file of the disk ends in `ERESTARTSYS`. So a `read` or `write` that has ended so, and whose number now leads to one, fails with `EBADF`, as it does if the number is free.
Descriptors 0 to 2 are left out, since programs replace those on purpose. The thread is not put to sleep for good: it may be about to be woken through the other end, and joined.

**What is left.** A socket or a pipe that has taken the number is still used, as is a file in memory. Nothing in `/proc` says which description a thread waits on: `syscall` has the number, and `wchan` only the kind.
It is freed as the thread stops, and there is no other way to stop one. Comparing the network's sockets before and after would find some cases, at the price of listing them at every stop.
For the same reason a blocked read gives `EAGAIN` if `O_NONBLOCK` was set since, the open of a FIFO that was renamed `ENOENT`, and a futex whose memory was unmapped `EFAULT`, at which glibc aborts.

**Test.** `TestMemorySurvivesSteps/number_taken_by_a_file` failed without the fix. Four threads that read and wrote files, inherited and with `O_DIRECT` too, got no error through 108 snapshots and pauses.
`test_a_thread_that_waits_on_a_closed_listener_takes_no_client_of_the_next` in [test_caught_midway.py](../../sdk/python/tests/bugs/test_caught_midway.py) is **expected to fail**, under `make known`.

**Cost.** At each stop, one `statx` for each thread that waits in a `read` or `write` and has siblings.

**Also expected to fail,** under `make known`: `test_a_thread_that_waits_on_a_closed_pipe_gets_its_bytes` in [test_small_differences.py](../../sdk/python/tests/bugs/test_small_differences.py).

**Attempts to break it.** An independent check closed a pipe, a socket, an eventfd and a terminal under a waiting thread. Each gave `EBADF` after a snapshot or a fork, and threads that read and wrote files got no error through 72 snapshots, pauses and offloads.
**A call on a socket with a timeout still moves to the file (XC-3),** and overwrote it, as before the fix: it ends in `EINTR` and not in `ERESTARTSYS`.
That is open. The same check for `EINTR` has not been tried, as it would fail a good read if one of a file can end so too. Both rows of `test_a_call_on_a_closed_socket_with_a_timeout_leaves_the_next_file_alone` in
[test_small_differences.py](../../sdk/python/tests/bugs/test_small_differences.py) are expected to fail, under `make known`.
