# Through E2B, a gateway's first command in a held sandbox ended as a timeout

**Ids.** CL-6. **Found by** the review of 20b9ba7.

**How it showed.** `commands.run` in a sandbox that was paused with a hold raised `TimeoutException`, which is scored, unless that gateway had served it before.

**Cause.** The sandbox's users were read before the guard on the deadline was set up.

**Fix.** The guard comes first, and an outage during that read is an interruption.

**Test.** `test_commands.py::test_e2b_first_command_under_a_hold_is_no_timeout`, which failed without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried a background command, another user and a terminal under a hold. Each was reported as interrupted. A command
with a timeout of 2 s still raised `TimeoutException`, which is [CL-13](harbor-through-e2b.md). So did `commands.list` at its `request_timeout`.

**Again, at a load of 300.** The test failed once, and left no traceback. The SDK's clock begins before the gateway's, and we ended the call only 250 ms ahead.
A relay that delays the request by 350 ms makes it fail (`test_e2b_late.py`), also on a build without [the stream](../mux.md). Under a hold the call now ends 1.5 s ahead.
Other excuses keep the 250 ms, as those commands may still finish.
