# Discards starved a page fault

**Ids.** MEM-11. **Found by** the review of 20b9ba7.

**How it showed.** With four threads in a loop of `MADV_DONTNEED`, another read only a few of 1,000 offloaded pages in 20 s.

**Cause.** The kernel takes no page while an event waits, and reading one lets its thread send the next.

**Fix.** When a process's faults have been refused for 20 ms on end, the sandbox is stopped for a moment and the 2 MiB around the fault are brought in (`pager/starved.go`).
They are fetched first, so that nobody stands still for the store.

**Test.** `TestDiscardsDoNotStarveAFault`, which now takes a second.

**Cost.** Such a program gets 2 MiB every 20 ms or so, and all its sandbox's threads are stopped as often.

**Attempts to break it.** An independent review ran six discarding threads under a 5 kHz timer, while another faulted in its own code and in `write`. It was done in 1 s.
