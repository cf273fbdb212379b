# E2B's `Sandbox.connect` ended a hold

**Status.** Fixed: `connect` resumes as a call does (`BatchRequest.as_a_call`), so the host looks for a hold in the commit that claims the sandbox. A call of its own would have waited for the hold to end. What follows is how it stood before.

**Ids.** CL-18. It is open for a hold that begins during the call. **Found by** the review of 20b9ba7.

**How it showed.** The usual way to get a handle resumed a sandbox that was paused with `hold`.

**Cause.** It called `Resume` for any paused sandbox.

**Fix.** Under a hold it gives the tokens and leaves the sandbox paused.

**Test.** `test_e2b_connect_leaves_a_hold`, which was an expected failure until the fix.

**Cost.** None. A hold that begins between its look and its resume is still ended.

**Attempts to break it.** An independent review tried `connect` with a timeout, E2B's own pause and then `connect`, commands, a terminal and a read. The sandbox
stayed paused.

**Expected to fail,** under `make known`: `test_e2b_connect_leaves_a_hold_that_begins_meanwhile` in [test_clients.py](../../sdk/python/tests/bugs/test_clients.py).
