# Through E2B, our faults still came as timeouts

**Ids:** TK-4, TK-8. An independent check found it.

**How it showed.** `TimeoutException`, which trainers score, was raised for a command that had waited 5 s for a hold before it began, for one that was followed with `commands.connect` across a stall, and for every running command when its gateway was restarted.

**Cause.** The guard of deadlines counted only what a command lost once it ran, `connect` had none, and a gateway that stopped cut its streams, which the SDKs take for a timeout.

**Fix.** The guard counts the wait to reach the command too, and `connect` has it. A gateway that is told to stop first ends those streams as interrupted.

**Test.** `test_e2b_deadline_that_a_wait_to_start_has_used_up_is_no_timeout`, `test_e2b_deadline_of_one_who_connects_is_guarded_too` and `test_a_gateway_that_stops_times_no_command_out`. Each failed without the fix.

**Cost.** A gateway with such streams takes a second longer to stop.

**A bug of the fix.** An independent check found that one who connected was excused for a pause before the call too (BK-1). That is now taken off; `test_an_earlier_pause_excuses_no_timeout_of_one_who_connects` failed before.

**What no fix can reach.** A gateway that is killed or hangs says nothing, and the SDK raises its timeout by itself. That is part of [CL-13](harbor-through-e2b.md).
`test_e2b_does_not_call_a_killed_gateway_a_timeout` and `test_e2b_does_not_call_a_hung_gateway_a_timeout` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py) are expected to fail, under `make known`.

**Attempts to break it.** An independent check reran both first scripts, which pass. **One thing broke that had worked:** after one pause, every later `commands.connect` that timed out was called interrupted, and a framework's sandbox was destroyed for it (BK-1). After 72874aa, 47 of 48 such calls were timeouts. Why one was still interrupted, at a load of about 80, is not known.
Another check connected with a timeout after no pause, after an earlier one, across one, and during one. Only the calls that a pause had taken time from were interrupted.

## A host that is cut off in the last 1.5 s
The gateway asked the host once, 1.5 s before the deadline, so a host that went silent after that gave `TimeoutException`. It now asks about every 80 ms, and ends the call with the plain error if a question is half a second old at the last moment.
A shorter silence would excuse true timeouts on a busy host. A cut in the last 0.8 s is still a timeout: the command has then had all but less than the second that it may always lose.
The test is `test_a_host_that_goes_silent_near_the_deadline_is_no_timeout`.
