# Three smaller faults of the clients

**Status.** Fixed.

**Ids.** CY-24. **Found by** the check of 81adfa8a.

**How it showed.** An `AsyncClient` in a second `asyncio.run` raised `RuntimeError`. `read(length=0)` of a missing file succeeded. `forkyard exec --json` printed nothing at a timeout.

**Cause.** The client kept a closed loop's connections, such a read made no call, and a timeout took the path of other errors.

**Fix.** The client connects anew, the read asks for a byte, and the JSON has `timed_out`.

**Tests.** `test_a_client_works_in_a_second_event_loop`, `test_reading_nothing_of_a_missing_file_fails`, `test_a_timeout_is_json_too`.
