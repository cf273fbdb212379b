# A client that a forked worker inherited stalled its parent

**Ids.** CL-16. **Found by** the review of 20b9ba7.

**How it showed.** The worker got `RuntimeError`, and the parent waited for a minute.

**Cause.** Both used one session, with its sockets and their epoll set.

**Fix.** In another process the client opens a new session, and keeps the old one from ever being closed.

**Test.** `test_a_client_survives_a_fork_of_its_process`, which was an expected failure until the fix.

**Cost.** None.

**Attempts to break it.** An independent review had two pools of four workers inherit a client, and used it in the parent meanwhile. Every answer was right, with no stall.
