# After a resume, the host killed a process that was within its memory limit

**Ids.** COR-2. **Found by** the check of 8c5bf625.

**How it showed.** A server that had 117 of its 128 MiB walked its heap after a resume, and was killed about one time in ten. The kill was scored.

**Cause.** The count stops the processes, but not the pager's reading ahead. It first listed the pager's copies, and then asked the kernel for the process's memory. Up to eight windows of 2 MiB arrived in between, and counted twice.

**Fix.** The kernel is asked first. A page that arrives in between then counts too little, until the next count. A capture's count had the same order, and has the same fix.

**Cost.** None.

**Test.** `TestAPageThatArrivesDuringACountIsCountedOnce` in `internal/sandbox/process`, which failed with the old order.
