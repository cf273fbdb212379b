# After a drain, some calls did not wait for jobs

**Ids.** RD-2, RD-10. **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**How it showed.** A job stood still while its sandbox was put aside. A snapshot, a listing of commands, a signal or a connection then found it unfinished (RD-2). So did any call, if an `exec` had been cancelled in the minute before (RD-10).

**Cause.** Only commands and file calls waited for [the time that is owed](displaced-job.md#the-time-is-owed). None was owed if any command's caller was still expected.

**Fix.** Those calls wait too, and so does input to a background command that nobody follows. The exception is deleted.

**Cost.** Beside a server that ticks, a call after a drain takes as long as the sandbox stood still, also if a command was under way.

**Test.** `TestNoCallOverlooksAJob/RD-2` and `/RD-10`, and `test_a_snapshot_waits_for_jobs_and_a_failed_one_swallows_no_fault`. All failed without the fix.
