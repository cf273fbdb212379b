# A pipeline that waited in `splice` could not be paused

**Ids.** A part of SEC-13 and KN-7. The rest is in [bug-earned-memory-faults.md](earned-memory-faults.md). **Found by** the review of 20b9ba7.

**How it showed.** `relay | consumer`, with the relay waiting on a quiet socket. Every snapshot and pause ended as `Unavailable`.

**Cause.** `splice` waits with the pipe's lock held, and the reader's wait for that lock cannot be interrupted. Processes are stopped one after another, so a reader that came first never stopped.

**Fix.** When a thread is slow to stop, all threads that are in `splice` or `sendfile` are interrupted out of their turn (`interruptLockHolders`). Their calls restart as any other.

**Test.** `keeps_a_pipeline_that_waits_in_splice` in `fds/testdata/waiting.py`, which gave `Unavailable` without the fix, and `test_a_pipeline_that_waits_in_splice_can_be_paused`.

**Cost.** Such a freeze takes about 10 ms longer. Any freeze with a slow thread reads one file for each thread, every 30 ms.

**Attempts to break it.** An independent review ran each case through a snapshot, a fork, a pause and a park: three stages with a writer and a poller behind the lock, and 8 MiB spliced into a full socket. Both held.
