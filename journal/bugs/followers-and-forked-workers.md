# An iteration ended early, and a forked worker hung

**Status.** Fixed.

**Ids.** SD-5 and SD-10. **Found by** the independent check of afa1f0ce.

| | How it showed | Cause | Fix |
|---|---|---|---|
| SD-5 | Iterating over a command beside a `wait` lost output at a gateway's crash. | A follower's next try began where any follower had got to. | Each keeps its own place, and first takes what it has missed from the handle. |
| SD-10 | A worker never returned from its first call. | It had inherited a lock that another thread held. | That lock and a shell's are made for each process. |

**Cost.** None.

**Tests.** `test_an_iteration_misses_nothing_that_another_follower_has_read`, `test_a_worker_may_be_forked_while_another_thread_begins_a_call`.
