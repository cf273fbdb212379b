# A talkative job waited a minute for a caller that could not come back

**Ids.** CN-8, CN-15. **Found** by the independent check of afa1f0ce.

**How it showed.** After one `docker logs`, or E2B's `disconnect`, a job that printed 50 MB stood still for a minute. The container ended as `dead`.

**Cause.** The host keeps all output for a caller that has gone, as our own clients come back. Those protocols cannot.

**Fix.** When such a call ends before its command, the gateway says so with `AttachRequest.leave`. The command is then as one that nobody has followed.

**Other ways.** A flag on the first call would also drop output during the gateway's own retries.

**Cost.** One more call each time. If the gateway itself dies, the job still waits.

**Test.** `test_a_caller_that_has_left_holds_nothing_up_and_a_part_is_no_log`, in `test_docker.py`, and `test_a_job_does_not_wait_for_a_caller_that_has_disconnected`, in `test_e2b.py`.

## Our own clients, and a gateway that dies
**Ids.** CY-12, found by the check of 81adfa8a, and the rest of CN-15.

A caller that read a job's output only up to "ready" was waited for too, and no other command was told that the job stood still.
Now our clients also leave when a call is cancelled or its reader stops. They may come back, so output is still kept for a minute, but the command waits at most half a second for that.
A command that does wait over a second for a caller that is away or stuck marks its session, so other commands are `Interrupted`.

`test_a_job_runs_on_once_its_caller_has_read_enough` and `TestNoCallOverlooksAJob/CN-15` failed without the fix.

**CY-12's fix narrows a promise.** A caller that has cancelled was waited for a minute, and now for half a second. If its job has got 32 MiB ahead, one that comes back gets only the last 8 MiB, with `LimitExceeded`.
