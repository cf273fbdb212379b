# Python tests that hoped for their timing

**Found by** reading every Python test of CI that has a sleep, a timeout or a signal, on fa0a53cc, and by running all of them at a load of 50 to 200.
None of those below was seen to fail. The three causes that were seen are the system's: [CI-31](evicted-code.md), [CI-32](connection-tied-to-a-predecessor.md) and [CI-33](input-held-by-an-outage.md).

| Test | What it hoped for | Now | Why it is as strict |
|---|---|---|---|
| `stopped` in `rig.py`, and `stall` in `test_interrupted.py` | That `SIGSTOP` acts at once. A process runs on until one thread has had a core. One test wants 1.9 s of a stall of 2. | They wait until a thread has stopped. | The same stalls and checks. |
| `test_a_stopped_job_survives_beside_a_zombie` | That the leader exits within 0.2 s. Otherwise Linux hangs up its stopped member. | It waits for the zombie, and for the stop. | The state that is forked is now certain. |
| `test_a_leader_without_its_first_thread_keeps_its_terminal` | That the first thread exits within 0.3 s, and that a restored process dies within 0.5 s of a control-C. | It waits for both. | A lost signal leaves it waiting for longer than its command's timeout, and the status must still be 2. |
| `test_the_repeat_of_a_read_is_interrupted_too` | That a pause and a resume use under 2 s of a `curl`'s 5. | The job gives up when the test has seen the second try. | The same request is delayed and given up, and the reads are checked as before. |
| `test_a_remote_commands_timeout_is_scored_only_without_a_pause` | That no call takes a second while Inspect installs its server. One took 0.47 s. | The sample's timing begins after that. | The timed command, the pause and the verdicts are the same. |

The control of `test_a_failed_read_is_not_scored_on_a_host_without_perf_events` had come to take any excuse. It now takes one only if the kernel has lately printed a disk's error, or its log does not reach back so far.

## Suspects that held
- `test_default_limits.py` and the tests of CY-22 and CY-25 passed 6 repeats each, and reading found no margin in them.
- For CI-10, the kernel's stamps were within 0.1 s of the clock that the fix compares them with.

## What can still fail
We ran 170 tests of the suite `python` while their etcd was stopped for 1.5 s in every 3, on average, as by a slow `fsync`. Two failed:
- `test_an_agent_that_uses_up_its_own_time_is_scored`. A call that takes over a second excuses a trial's timeout, as promised. So any test that wants a framework's timeout scored needs a cluster without such a stall.
- `test_a_held_command_that_arrives_late_is_no_timeout`. By reading, the gateway learns of a hold from etcd, and without an answer it ends the call 0.25 s before its deadline. That test's request is 0.35 s late.

The thinnest other margins are about 2 s, as in the control of `test_harbors_own_timeout_after_a_call_that_has_waited_is_not_scored`. They are unchanged.
