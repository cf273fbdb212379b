# WebSockets outlive their clients

**Ids:** SEC-15, KN-24. It is open.

**How it shows.** A WebSocket to a port that is not read outlives its client, with its buffers.

**Cause.** `passMessages` (`gateway/dial.go`) blocks in a copy, so nothing touches the client's socket. Go's HTTP/2 client does not notice a cancellation while it waits
for flow control.

**Test.** Expected to fail:
- `test_a_websocket_ends_with_its_client` in [sdk/python/tests/bugs/test_full_host.py](../sdk/python/tests/bugs/test_full_host.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [attack-review-3.md](attack-review-3.md).
