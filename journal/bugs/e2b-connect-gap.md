# E2B's `commands.connect` skipped output across a pause

**Ids.** CL-7. **Found by** the review of 20b9ba7.

**How it showed.** About 30 lines of 300 were missing from the middle, with exit code 0.

**Cause.** The gateway repeated the request on the new host with `from_now` still set.

**Fix.** `Started` says where a stream begins, and the gateway and the clients count on from there. `connect` uses the client that retries.

**Test.** `test_commands.py::test_e2b_connect_misses_nothing_across_a_pause`, which failed without the fix.

**Cost.** Two fields in `Started`.

**Attempts to break it.** An independent review tried 400 lines on each of stdout and stderr across two pauses, a park and a snapshot. None was missing or repeated.
