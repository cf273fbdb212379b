# Many short waits for lazyfs are not counted as lost time

**Ids.** BQ-1. **Found** by the [independent check of e987220d](../runs/check-of-e987220d.md). It is fixed.

**How it showed.** A grader appended a line to each of 1,500 small files, under `timeout 3`. That took 0.1 s in the sandbox that had made the files.
In `Snapshot.grade` it ended with 124 and raised nothing, as `since_start` was 0.02 s. With no timer it took 6.3 and 7.6 s, of which 0.5 s was CPU time. The machine was very busy, and an idle one was not measured.
7865d2df is as slow, and reports as little.

**Cause.** Each first write copies its file from lazyfs, and the thread sleeps about nine times for that. It was waiting for lazyfs at 31 of 40 looks.
`stall.Judge` forgives `LocalAnswer`, 5 ms, for each time that a waiting thread is woken, so that a program cannot stop its own deadline by asking much of a healthy host.
The bound on lost time uses the same account. So it does not see a lazyfs that answers each request within 5 ms, however many there are, and however short of cores that is.

**The whole kind.** Reading `Judge` showed four more waits that no account had while the store was idle: for a page of a file, which is how a thread waits for lazyfs's reads;
for a sibling's lookup of the same name; for the daemon's answer to a system call; and the first 0.1 ms of each wait for the pager.

**Fix.** A verdict has a new part, `Brief`: all of a sampled wait for those servers that is not already charged. It counts in `since_start` and `total`, and so against `max_lost`. Deadlines do not stop for it.
A thread that waits beside others that run loses only its share, and nothing if those have all the sandbox's cores. Otherwise `make -j32` would lose all of its time, as some thread always waits.

| Option | Why not |
|---|---|
| Forgive 0.1 ms for each answer | An answer of an idle lazyfs takes about that, so thousands of them would still hide. And a process that lives for a millisecond has had only two answers when a look finds it. |
| Charge the time for which lazyfs's threads wait for a core | It misses the idle host, where the test's 8,000 files also use up the timer. |
| Count every wait for the daemon too | An `exec` waits 0.66 ms of its 1.5 on an idle host, in every sandbox. Any shell script of over 2.5 s would be `Interrupted` at every attempt. So each call is allowed 0.5 ms, and the rest counts. |

**The cost.** A grader that spends over a second and a tenth of its time on first touches of inherited files is now `Interrupted` even on an idle host, and needs a larger bound. That is what the bound says.

**A wrong guess.** We first left out waits for pages while the sandbox's own disk was busy, so that `fsync` would not count. But the overlay is `volatile`, and `fsync` waits for nothing.

**Tests.** `test_first_writes_use_up_no_timer_of_a_grader`, in `test_sharing.py`, now reports 1.46 s of its 2. `TestBriefWaitsAreLostToo` has each kind of wait on a set clock.
