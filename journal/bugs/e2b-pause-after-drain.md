# E2B's pause after a drain did nothing, and the sandbox was destroyed

**Ids:** TK-1, TK-12. An independent check found both.

**How it showed.** A host was drained, and the client then called `pause()`. That answered "already paused". At its old timeout the sandbox was destroyed. A `connect` in its place cut a life of a day to five minutes, and `is_running` said no.

**Cause.** A sandbox that its host has paused still expires, until a client pauses it too. The E2B layer looked only at its state.

**Fix.** To that layer a sandbox is paused only if it no longer expires. Under a hold, `connect` only ever lengthens its life.

**Test.** `test_a_sandbox_that_its_host_has_paused_counts_as_running` and `test_connecting_under_a_hold_shortens_no_life`, which failed without the fix.

**Cost.** `Sandbox` has two new fields: `ttl`, and `displaced`, which an independent check showed to be needed for one that pauses at its timeout (BK-6).

**Attempts to break it.** An independent check reran both first scripts, which pass. With `on_timeout: pause` a restart of the host still made the sandbox look paused, and `connect` cut a day to 15 s (BK-6). That script passed after 72874aa.
Another check tried `connect`, `set_timeout`, a pause, a command and expiry after a restart of the hosts, with both kinds of timeout. No life was shortened. Until it is woken, one that pauses at its timeout shows its end as the year 9999; one that is killed was still called running 7 s after its end.
