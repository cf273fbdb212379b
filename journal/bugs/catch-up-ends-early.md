# After a drain, the wait for jobs ended before they had had their time

**Ids.** RE-2, RE-3. **Found by** a check of 3375b683.

**How it showed.** The next command found unfinished a job whose threads hand work to each other, one that an unhandled alarm ends (RE-2), and an agent that was waiting for its model (RE-3).

**Cause.** [The debt](displaced-job.md#the-time-is-owed) was forgiven at the first look that found no work. That look reads threads one by one, and knew neither such alarms nor open requests.

**Fix.** A sandbox is idle only if it has used no CPU between two looks, no process has an alarm due, and it has no open request or outside connection.

**Cost.** The first call after a drain takes 0.1 s longer if its sandbox had work at the pause.

**Test.** `TestJobsThatTheirHostHasPutAside/AlarmDueMeanwhile` and `test_a_call_after_a_drain_waits_for_an_agents_answer`. The check's scripts showed the alarm and the agent before the fix, and the threads not in that run.
