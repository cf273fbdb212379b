# A slow store was scored

**Ids:** CHK-1. **Found by** the review of 20b9ba7.

**Status.** Fixed by [the meter](../one-meter.md), which replaces the fix below. The three tests that were expected to fail pass.

**How it showed.** At 20 Mbit/s, `md5sum` of a cold file of 40 MiB ended as `CommandTimeout` after 8 s, or with 124 under its own `timeout 8`. Neither reported lost time.

**Cause.** `StoreWaits.Outage` is zero whenever the link is full or reads are still answered, since [a sandbox can bring that about](../earned-excuses.md). Nothing else was charged.

**Fix.** The least speed is stated: a read ends within 250 ms, as those of a distant S3 do, or else the host gets 16 MiB/s. Ten times a second, the time beyond that is charged as `store` to the sandboxes that are waiting
for data, which stops our deadlines. It goes by the bytes of the whole host, which are at least the sandbox's own, so reading more earns nothing.

That interrupts nothing by itself. Once a sandbox has lost a second so, its timers are watched (`process/timer_watch.go`), and a command is interrupted if one of its own is about to fall due. Timeouts of calls and timerfds show in `/proc`. Alarms and POSIX timers do not, so once a second a
sleeping thread of such a process is stopped and asks for us. A background job that waits for data and has such a timer leaves a [mark](background-time.md).

An alarm with no handler shows nowhere until it kills. So a command that ends with 142 during such a wait is interrupted too (`TestAnAlarmThatKillsACommandDuringASlowStoreInterruptsIt`, which failed without that).

**Test.** `TestASlowStoreInterruptsOnlyForATimerThatFallsDue` and `TestOnlyTheWaitBeyondTheLeastSpeedIsExcess`. `test_a_slow_store_is_not_scored` was the expected failure, and now also has a near and a far `timeout`.
Expected to fail, under `make known`: `test_a_timer_that_falls_due_after_a_slow_store_has_done_is_not_scored` and `test_a_wait_for_a_store_that_neighbours_keep_busy_is_not_scored` in [test_slowness.py](../../sdk/python/tests/bugs/test_slowness.py).

**Cost.** While the store is slow, a program can earn the excuse with a short timer, and one that handles `SIGALRM` but never sleeps gets it in doubt. Not covered: a timer that falls due
only after the store has done, an alarm with no handler whose victim does not decide the exit code, and a sandbox whose neighbours take nearly all of a store that is fast enough.

**Attempts to break it.** An independent review read it, and ran nothing against it.
Another check only read the later change for an alarm that kills.

**Also expected to fail,** under `make known`: `test_an_alarm_that_kills_a_child_is_not_scored_while_the_store_is_slow` in [test_slowness.py](../../sdk/python/tests/bugs/test_slowness.py).
