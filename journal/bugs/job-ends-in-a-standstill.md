# A job that ended while the daemon stood still left no mark

**Ids.** CY-18, CY-26. **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**How it showed.** As [SD-20](started-job-in-a-stall.md), but beside another command, for a command whose call was cancelled, or just after a call.

**Cause.** That a job had gone was inferred from init having run, and only if nothing else could explain that.

**Fix.** Init reports each process that it reaps. One that is no command's, and is heard of as a standstill ends, leaves a mark. So does every command that has ended in it, until its end is heard.

**What is left.** Beside a command, a read that was queued during the standstill could in principle overtake init's report. That was not seen.

**Test.** `TestAJobThatEndsWhileTheDaemonStandsStillIsMarked`. Its four cases failed without the fix. They are our guess at the check's four.
