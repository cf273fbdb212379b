# A talkative job waited a minute for a caller that could not come back

**Ids.** CN-8, CN-15. **Found** by the independent check of afa1f0ce.

**How it showed.** After one `docker logs`, or E2B's `disconnect`, a job that printed 50 MB stood still for a minute. The container ended as `dead`.

**Cause.** The host keeps all output for a caller that has gone, as our own clients come back. Those protocols cannot.

**Fix.** When such a call ends before its command, the gateway says so with `AttachRequest.leave`. The command is then as one that nobody has followed.

**Other ways.** A flag on the first call would also drop output during the gateway's own retries.

**Cost.** One more call each time. If the gateway itself dies, the job still waits.

**Test.** `test_a_caller_that_has_left_holds_nothing_up_and_a_part_is_no_log`, in `test_docker.py`, and `test_a_job_does_not_wait_for_a_caller_that_has_disconnected`, in `test_e2b.py`.

## Our own clients, and a gateway that dies
**Status.** CN-15 is fixed. CY-12 is open.

**Ids.** CY-12, found by the check of 81adfa8a, and the rest of CN-15.

A caller that read a job's output only up to "ready" was waited for too, and no other command was told that the job stood still.
A command that waits over a second for a caller that is cut off or stuck now marks its session, so other commands are `Interrupted`. `TestNoCallOverlooksAJob/CN-15` failed without that.

**A cure that was undone.** For a caller that had cancelled, a command waited only half a second. One that came back within the promised minute then got the last 8 MiB, where afa1f0ce gave it all. The review of ee07c278 found that.
Now our clients leave with `may_return`, which frees a shell's turn and keeps the minute. `TestOutputIsKeptForItsCallers/CY-12` failed before. `test_a_caller_that_has_cancelled_comes_back_for_all_output` holds Python to it.

**Why both cannot hold.** Output has no bound and a host's room has, so a job that is far enough ahead either waits or loses some. These were weighed and not built:

| Way | What is wrong with it |
|---|---|
| Keep more on the host's disk | It only moves the limit, a pause could not save it, and it pushes out other sandboxes' output. |
| Mark the session, as for a caller that is cut off | After any cancel on a healthy cluster, a program earns `Interrupted` by printing. |
| Stop other commands' deadlines | A program buys a minute for them by printing, and their own timers still fire. |

**What is done.** The job's wait is in the `total` of its sandbox's next result, and counts against the [`max_lost`](../max-lost.md) of every command that runs meanwhile (`TestLostTime/CY-12`). The job still waits.

**Cost.** Below level 3 a pause forgets that the caller had cancelled, and takes it for cut off.

**Expected to fail:** `test_a_job_runs_on_once_its_caller_has_read_enough`, with 50 MiB.
