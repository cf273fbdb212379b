# A started command's timeout runs on while a `still_between_calls` sandbox is parked

**Ids.** COR-5. **Found by** the check of 8c5bf625. **It is open.**

**How it shows.** A job of 3 s was started with a `timeout` of 10 s, and its sandbox was parked for 14 s. It was killed as `CommandTimeout`, with no lost time. A full host parks such a sandbox unasked.

**Cause.** Such a sandbox is parked whatever it has to do, and the park holds no account. So the job stands still, as documented, while its deadline runs.

**What was tried.** Nothing yet. The park should count as a `pause` from the time at which the sandbox would have had something to do.

**Test.** `test_a_timeout_stops_while_a_still_sandbox_is_parked`, under `make known`, is expected to fail.
