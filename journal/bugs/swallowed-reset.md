# A transfer that was half done swallows a reset

**Status.** [a-stop-ends-a-call.md](../a-stop-ends-a-call.md) has its ending. What follows is the record up to then.

**Ids.** UC-4. **Found by** an independent check.

**How it showed.** A `recv(MSG_WAITALL)` had three bytes when it was captured, and its peer then reset the connection. It returned them, and the next call gave a clean end in place of `ECONNRESET`.
After a blocked `send`, the next one raised `SIGPIPE`.

**Cause.** A call that has moved some bytes returns its count, and leaves the socket's error for the next. We finish such a call in a stub (`process/transfer.go`), with a second one. That has moved nothing, so it takes the error, which the stub drops.

**Fix.** None has been tried. The error cannot be put back, and to report it in place of the count would lose the bytes that were received. The stub would have to wait in `ppoll`, which leaves the error, and make only calls that do not block.
That also means keeping the socket's timeouts and `SO_RCVLOWAT` itself, and `write` has no flag for it. So it is a new stub for every transfer that a stop cuts short.

**Test.** `test_a_half_done_receive_leaves_a_reset_for_the_next` in [test_caught_midway.py](../../sdk/python/tests/bugs/test_caught_midway.py) is **expected to fail**, under `make known`.

**Also expected to fail,** under `make known`: `test_a_half_done_send_leaves_a_reset_for_the_next` in [test_small_differences.py](../../sdk/python/tests/bugs/test_small_differences.py).
