# On a crowded machine a sandbox was lost for its copies, and a stop timed out

**Ids:** CI-7, CI-8. Both are open. **Found by** CI on b947dcb8, at a load of 100 to 160, beside a second run of CI and the check of the promises.

**CI-7.** `TestSandbox/CopiesAreDroppedInTime` lost its sandbox, "as its host ran out of memory for the copies that it gave to forked processes". That has shown once.
When [such copies](bug-offload-multiplies-workers.md) take three quarters of a host, the pager slows down and the sandbox is offloaded. By reading, the pager does not stop, so an offload that is late enough loses that race. The loss is reported, and not scored.

**CI-8.** In `TestBusyProgramsDoNotNotice/gathered_transfers` a thread did not stop within 10 s, and was in no wait of the kernel's. A capture is then `Unavailable`, and the sandbox runs on.
That case and `transfers` had each [failed so before](flaky-tests.md), at a load of about 300. We put that down to a thread that got no processor. But no other case has shown it, so the cause is not known.

**Fix.** None has been tried, for lack of time.

**Test.** Those two, which are unchanged. They are not marked, as they nearly always pass, and nothing forces the timing.
