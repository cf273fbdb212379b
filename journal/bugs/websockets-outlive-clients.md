# WebSockets outlived their clients

**Ids:** SEC-15, KN-24. **Found by** the review of 20b9ba7.

**How it showed.** A WebSocket to a port that was not read outlived its client, with its buffers.

**Cause.** `passMessages` (`gateway/dial.go`) blocked in a copy, so nothing touched the client's socket. Go's HTTP/2 client does not notice a cancellation while it waits for flow control.

**Fix.** The gateway writes an empty pong every three seconds, and closes the connection if that fails. Closing one also closes the answer's side of each stream on the way to the host.
E2B's port proxy cannot add to its client's stream, so it ends a connection on which a write has waited for two minutes.

**Test.** `test_a_websocket_ends_with_its_client`, which was an expected failure until the fix, `TestClosingAConnEndsAWriteThatWaits` and `TestAProxiedConnectionEndsOnlyIfNothingIsRead`.

**Cost.** Two bytes every three seconds. Through E2B, a server that reads nothing for two minutes while its client sends loses the connection.

**Attempts to break it.** An independent review read it, and ran nothing against it.
