# Our slowness ended as a timeout

**Ids:** KN-8. **Found** before 20b9ba7, whose review listed it.

**Status.** Fixed by [the meter](../one-meter.md). A long job now reports its wait as `cpu`, and tests excuse no interruption.

**How it showed.** With lazyfs standing still for 0.8 s at a time, a command with four times the time that it needed was killed. And 15 s of work beside four short jobs on two cores got 9 s of CPU in 55. Neither reported lost time.

**Cause.** A wait counted only once it had lasted a second. After 4 s of CPU a sandbox goes into the idle class, and nothing was charged for that.

**Fix.** A silence of the store, lazyfs or the daemon is charged from 0.3 s on. Those and fences add up: they interrupt once they have taken a second more than they have left.
A plain sum would in the end interrupt any long command. Holds for memory do not add up, since a healthy host that is busy has those.

A silence is charged only once it is known to be one, so a deadline that finds a thread waiting for its host waits half a second more. The first form of this fix had no such grace, and the check of the promises saw a command with 9 s killed after it had had 8.65.

A long job is charged, as `queue`, for the cores that it wanted, up to its `cpus`, and that sandboxes of the usual priority had (`sandbox/long_jobs.go`). That alone would
keep an endless loop from ever meeting its deadline on a full host, and would not help a program's own timer. So one that is starved also has its weight back for 10 s.

**Test.** `TestShortSilencesOfTheFileServerAddUp`, `TestADeadlineWaitsForASilenceThatHasJustBegun`, `TestAStarvedLongJobIsChargedAndGetsATurn` and `TestCharges`. The expected failures were `test_short_stalls_add_up_to_an_excuse` and `test_a_long_job_is_not_starved_into_its_timeout`.
`TestCharges` had required that a gap of 0.9 s in the daemon's beats go uncharged, which was this bug; it now requires that of 0.3 s, which a review has checked.
Expected to fail, under `make known`: `test_very_short_stalls_add_up_to_an_excuse` in [test_slowness.py](../../sdk/python/tests/bugs/test_slowness.py), whose stalls last 0.2 s.

`wantKind` in package `sandbox` had looked past every interruption. It now lets one pass only for a silent lazyfs, which an overloaded machine really has, and only if a sentinel in the test saw a slow answer too.
The sentinel asks the same lazyfs, so it excuses any true silence of it, whoever caused that. `TestOffendersEarnNoExcuse` is what guards against a sandbox earning one.

**Cost.** Where short jobs want every core, a long one now gets nearly an equal share, and they get less. On a host with idle cores nothing changes. A silence of under 0.3 s is still not seen.

**Attempts to break it.** An independent review stopped lazyfs for 0.8 s at a time in the check of the promises, which held, and found the missing grace. Nobody else has run anything against the long jobs' part.
