# SWE-ReX gets a fault or a default limit as the agent's own failure

**Ids.** CLI-2, which is open. **Found by** the check of 8c5bf625.

**How it showed.** Through `docker-proxy`, a stall of the host's file server became SWE-ReX's `CommandTimeoutError`, and a kill at the default limit on memory became exit code 137.

**Cause.** All of SWE-ReX's commands travel over a published port, and a connection to a port carries no verdict. Only a command's end does, and SWE-ReX never reads one.

**Fix.** None has been tried yet. The proxy's connections could be reset, before more bytes pass, once the sandbox has an unreported fault or a kill at a default limit.
That must not reset `forward`'s connections, or those after a pause.

**Test.** `test_a_kill_at_a_default_limit_reaches_a_published_port`, which is expected to fail.
