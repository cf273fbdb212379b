# Ready events and waiting threads change their order

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids:** GC-2. An independent check found it. It breaks P9 and P14.

**How it shows.** Twelve sockets of an `asyncio` loop each get a byte while the loop is busy. Left alone, it handles them in the order in which they came. After a fork or a park it handles them in another, which differs from one restore to the next.
Threads that wait for a lock or a semaphore, and processes that wait for `flock`, also get their turns in another order. For threads that was seen after a mere snapshot, in the parent.
Nothing is lost, and Linux does not promise these orders. But it keeps them, so siblings can give different output where a run that is left alone always gives the same.

**Cause.** `linkEpoll` (`fds/epoll.go`) reads the watches from `fdinfo`, which lists them by the kernel's addresses of their files. `fillEpolls` adds them in that order, and so makes it the order of the ready list.
A stop takes each waiter off its queue, and it joins again when it is let go (`process/restart.go`).

**Fix.** None has been tried. The kernel shows neither order. The ready list could be read only by taking its events. Waiters could be let go one by one, in the order in which they fell asleep.

**Test.** `test_an_event_loop_gets_its_events_in_the_order_in_which_they_came` and `test_a_snapshot_leaves_the_waiters_of_a_lock_in_their_order` in [test_order_and_segments.py](../../sdk/python/tests/bugs/test_order_and_segments.py) are expected to fail, under `make known`.
