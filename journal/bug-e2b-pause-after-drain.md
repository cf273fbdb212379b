# E2B's pause after a drain did nothing, and the sandbox was destroyed

**Ids:** TK-1. An independent tester found it.

**How it showed.** A host was drained, and the client then called `pause()`. That answered "already paused". At its old timeout the sandbox was destroyed.

**Cause.** A sandbox that its host has paused still expires, until a client pauses it too. The E2B layer looked only at its state.

**Fix.** It says "already paused" only of one that no longer expires.

**Test.** `test_a_sandbox_that_its_host_has_paused_is_paused_for_good`, which failed without the fix.

**Cost.** None.
