# A health check passed on a database's temporary server

**Ids:** CMP-2, CON-3, CMP-7. The checks of compose and of the connectors on 8c5bf625 found them. They are fixed.

**How it showed.** PostgreSQL's usual entrypoint seeds its data through a temporary server, stops that, and starts the real one. `pg_isready` passed on the first.
A dependent migration then failed in 5 creates of 5, and a right solution scored 0 in 8 Harbor trials of 8. Separately, a file that set a check's `interval` lost the image's `start_period` and `retries`.

**Cause.** To return early, we tried a check from 20 ms on. Docker first tries it after one interval, and task authors rely on that. Only the timeout and the sum of the other times were stored.

**Fix.** The gateway and the providers make each check when Docker would, and not only the first: a temporary server can as well run between two of Docker's checks.
Level 5 stores the five settings, and a file's are laid over the image's one by one. Harbor's own check of a task keeps Harbor's times, so its first try is at once.

`Up` is repeated in each trial's fork, where it must not wait again. So a host says how long each container's command has run, by the sandbox's own clock, and the first check is due at that age.

At first a sandbox with a short `ttl` expired inside its own `create`. A check of this fix found that (XCL-4). Our first cure made a call to a file while it waited, on the wrong guess that
use renews a time to live, and its test failed. `Up` now renews the time to live while it waits for a check. It does not while it waits for a job to complete, since that wait has no limit.

**Cost.** A create waits as long as Docker would, which is 30 s for a check that sets no interval. The providers pay that once for a task.
Where the interval was not stored, it is taken to be 30 s, or the check's whole patience if that is less.

**Tests.** `test_health_times.py`: seven of its cases fail on 8c5bf625, and the others guard the repeated `Up` and the time to live. The drawn test of calls gives its check an interval of 1 s, to keep its length.
