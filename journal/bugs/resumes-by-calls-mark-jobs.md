# Sandboxes that calls resume from a busy store are marked as harmed

**Ids.** LIM-7. **Found by** the check of 8c5bf625. **It is open.**

**How it shows.** 320 sandboxes with a ticking server were each resumed by a command, from a healthy store that gave their host 4.6 MiB/s. 66 to 88 of 640 commands were `Interrupted`, mostly the next one. Resumed in batches, none was.

**Cause.** A batch loads its packs before its programs run, and a restore hides that time. A single resume lets them run while their pages wait in the store's queue. That is a slowdown, so the first timer that falls due marks the job.
The job has really lost that time, so the mark must not simply go.

**What was tried.** Only by the check: loading whole packs for each single resume made it worse, with 145. Gathering such resumes into batches is untried, and so is waiting for a sandbox's own pages before its clocks are put back.

**Test.** `test_sandboxes_that_calls_resume_from_a_busy_store_are_not_harmed`, under `make known`, is expected to fail.
