# A thread that died at the wrong moment could fail a first write with `ETXTBSY`

**Ids.** None; it was found by reading.

**How it showed.** Only in its test. A first write to an inherited file that somebody has mapped stops the whole sandbox. If a thread that was slow to stop died just
before our 200th look at it, the write failed.

**Cause.** `await` took any dead thread at that look for a leader that had exited, which refuses a stop for now. A copy-up takes any refusal for readers that cannot be stopped.

**Fix.** It polls the thread again, and one that has gone is only a change. For a leader that has really exited, the writer makes its call again.

**Test.** `TestAThreadThatDiesBetweenTwoLooksIsOnlyAChange` (process) kills a thread between the two looks. It failed without the fix. The second half has no test.

**Cost.** None.

**Attempts to break it.** No independent check has tried.
