# Many short waits for lazyfs are not counted as lost time

**Ids.** BQ-1. **Found** by the [independent check of e987220d](../runs/check-of-e987220d.md). It is open.

**How it showed.** A grader appended a line to each of 1,500 small files, under `timeout 3`. That took 0.1 s in the sandbox that had made the files.
In `Snapshot.grade` it ended with 124 and raised nothing, as `since_start` was 0.02 s. With no timer it took 6.3 and 7.6 s, of which 0.5 s was CPU time. The machine was very busy, and an idle one was not measured.
7865d2df is as slow, and reports as little.

**Cause.** Each first write copies its file from lazyfs, and the thread sleeps about nine times for that. It was waiting for lazyfs at 31 of 40 looks.
`stall.Judge` forgives `LocalAnswer`, 5 ms, for each time that a waiting thread is woken, so that a program cannot stop its own deadline by asking much of a healthy host.
The bound on lost time uses the same account. So it does not see a lazyfs that answers each request within 5 ms, however many there are, and however short of cores that is.

**Options, none of them tried.**

| Option | Expected cost |
|---|---|
| Forgive only `QuickAnswer`, 0.1 ms, in `since_start`, and leave deadlines as they are | A grader that changes thousands of inherited files may be `Interrupted` at every attempt, even on an idle host. |
| Charge the time for which lazyfs's own threads wait for a core | It must be shared among the sandboxes that are waiting. |
| Copy a small file with fewer requests | It only raises the number of files at which this shows. |

**Test.** `test_first_writes_use_up_no_timer_of_a_grader`, in `test_sharing.py`.
