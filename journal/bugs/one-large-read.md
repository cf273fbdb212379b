# Siblings that each read a large file in one call are lost

**Ids:** LD-4, EC-2, which its fix caused, and EE-1. **Found by** the independent checks of afa1f0ce and 4825eda9.

**How it showed.** 16 siblings each read 300 MiB with one `read`, on a host of 2 GiB. Ten or eleven were lost, and the host stood still for minutes.

**Cause.** The ceiling's guard freezes sandboxes, and a thread freezes only when its system call ends. One `read` faults its whole buffer in first.

**Fix.** The filter reports each `read`, `write`, `pread` and `pwrite` of 16 MiB or more. One on a regular file waits, in order, until the host has room for what it may take beside the calls under way.
A sandbox has one such call at a time. Its wait for others is the host's fault, and the call gives way to any stop. A read that has been first for a second counts as made, so that the policy parks others for it.
After two minutes in which nothing has moved it goes ahead, as it did before.

**Cost.** The filter now looks at the length of every read and write, which was not timed.

**Attempts to break it.** The check of 4825eda9 found EC-1: one sandbox's failed reads kept pledges of four times its limit, and a neighbour's wait was scored.
Hence one call at a time, no pledge for a call that will fail, and the report as a fault (`test_failed_large_reads_hold_up_no_neighbour`).

**Vectors.** The filter cannot see the lengths of `readv` and `writev`. So a stub adds them up, and announces a large call by a `pread` or `pwrite` at offset -1, which the filter reports and the kernel refuses (`stubs/vectors.go`).
The jump is at the start of the C library's two functions, which the dynamic symbols give, since no thread can be cancelled there. In musl's stdio it is next to the call. glibc 2.36 gets two more sites, and no more pages.

**Still open.** The stub reads only up to eight parts within a KiB above the stack pointer. Any other address might crash a program that the kernel would have given `EFAULT`, and asking the kernel first would add a system call to each of Node's writes.
So Python's `os.readv` is not admitted, nor are `preadv`, `MAP_POPULATE` and `mlock`, nor threads of a static glibc. A library that an earlier build searched, as in an old snapshot, keeps the sites that it has.

| For `readv` and `writev` | |
|---|---|
| [Commands wait for their siblings' growth](../growth-waits.md) | Tried, and the test still loses sandboxes. Before any sibling is measured, six may start, and six times 300 MiB is already too much. It does not count the disk. |
| A CPU quota as a brake | Recent kernels throttle only on the way back to the program. |
| Report every such call | Each flush of musl's stdio would wait for the host, and could meet EC-2. |
| **A stub adds up the lengths, and announces a large call** | Taken. A jump just before the call could not be unwound by `pthread_cancel` (below), but one at the function's start need not be. |
| `SCHED_DEADLINE` as a brake, which also throttles inside the kernel | Tried on a bare process that was confined to four cores, as hosts often are. The kernel refused it with `EPERM`. |
| Register the buffer with `userfaultfd` when a freeze does not end | Not built, and the likeliest. It would also stop `MAP_POPULATE` and `mlock`, but no write. |

**Test.** `test_siblings_that_each_read_a_large_file_in_one_call_take_turns`, which was an expected failure. Its form with Python's `readv` still is. `test_siblings_that_each_move_a_large_vector_take_turns` has musl's `fread`, and a `writev` as libstdc++ makes it.

**Also found by that check.** EC-3, a wait for neighbours' memory that was scored, has EC-1's cure; its case was not run again.

## EC-2: a signal failed a large call
**How it showed.** Under a handler without `SA_RESTART`, glibc's `fread` and `fwrite` of 17 MiB gave `EINTR` in 5% of calls at 1,000 signals a second, and in none on afa1f0ce.

**Cause.** A signal ends the wait of a reported call until the host has heard of it, as in [KN-15](answered-calls.md).

**Fix.** The stubs that a program gets as it starts make the call again if it cannot block: on a regular file, a device like `/dev/null`, or with `O_NONBLOCK` (`stubs/large_calls.go`).
The routine lies beside those for text, which no capture knows, so no format changes. musl, glibc 2.41 and `syscall()` reach it through the stubs that they had.

Older glibc needs new sites. A jump after the call, as for `open`, would take every read and write through code that `pthread_cancel` cannot unwind, and a cancelled `printf` would keep its lock.
So the jump replaces the first instruction that handles the call's errors.

**Cost.** glibc 2.36's stubs no longer fit in 8 KiB. By the count of pages, each process holds 12 KiB more. The time of an `exec` was not measured again.

**Still open.** A process that an older build or level 1 started, and code that makes the call itself, have no such stub.

**Tests.** `bugs/test_large_calls_under_signals.py`: glibc 2.36, static or not, and static musl. All failed without the fix. The same program passed by hand on glibc 2.41. Its case of assembly is expected to fail.

**EE-1 is open, and caused by this fix.** The check of 45178f51 found that a *failed* call still passes through four instructions of the stub, while glibc 2.36 lets a cancellation come at any time.
A thread that polled an empty pipe skipped the cleanup that needs unwinding in 71 of 203,374 cancellations, and in none on afa1f0ce. The site has no room to test for `EINTR` before it jumps.
The fix stays, as EC-2 was far commoner. `test_a_thread_whose_reads_fail_is_unwound_when_it_is_cancelled` is expected to fail.
