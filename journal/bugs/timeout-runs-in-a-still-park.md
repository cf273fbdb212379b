# A started command's timeout ran on while a `still_between_calls` sandbox was parked

**Ids.** COR-5. **Found by** the check of 8c5bf625.

**How it showed.** A job of 3 s was started with a `timeout` of 10 s, and its sandbox was parked for 14 s. It was killed as `CommandTimeout`, with no lost time. A full host parks such a sandbox unasked.

**Cause.** Such a sandbox is parked whatever it has to do, and nothing told the meter of lost time. So the job stood still, as documented, while its deadline ran.

**Fix.** It counts as paused from the moment at which any other sandbox would be woken: at once if it was busy, or else at its next timer or at a service's answer (`sandbox/still.go`). The wake ends that.

**Not chosen.** Counting all of the park. The sandbox's clocks run while it is parked, so `sleep 10` would pass a `timeout` of 6 s.

**Cost.** The pause is the whole sandbox's, so a command that only sleeps is excused too if another job has work. Its result reports that time.

**Tests.** `test_a_timeout_stops_while_a_still_sandbox_is_parked`, `test_only_the_time_that_a_still_job_would_have_slept_is_scored` and `test_a_timeout_stops_once_a_still_sandbox_has_an_answer_to_read`.
