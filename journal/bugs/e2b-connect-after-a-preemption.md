# E2B's `connect` after a preemption cuts a sandbox's life short

**Ids:** WK-1. An independent check found it.

**How it showed.** A sandbox with a timeout of an hour was paused by `forkyard pause --label`, with no hold. After `Sandbox.connect(id)` it had five minutes, and was then destroyed. So it is with one that has no time to live.
After `forkyard resume` or a command, the hour stays.

**Cause.** `needsLife` (`e2b/sandboxes.go`) gives any paused sandbox the life that `connect` asks for. [TK-1's fix](e2b-pause-after-drain.md) spares only one that is held, or that its host has paused.

**Fix.** `connect` only ever lengthens the life of a paused sandbox, as under a hold. A resume starts its own time to live afresh.

**Test.** `test_e2b_connect_after_a_preemption_shortens_no_life` in [test_connectors.py](../../sdk/python/tests/bugs/test_connectors.py), which failed without the fix.

**Cost.** The record does not say who paused it. So after E2B's own `pause`, too, `connect` with a shorter timeout leaves the longer one, where E2B would shorten it. `set_timeout` still does.

**Attempts to break it.** An independent check connected with a shorter, a longer and the default timeout, after E2B's pause, ours, a hold and none. So too after `set_timeout`, and after a pause at the timeout. Each sandbox got the longer of the two lives.
