# A program took half of an upload to its port for the whole

**Ids:** TC-7. An independent tester found it.

**How it showed.** A gateway died during an upload through a forwarded port. The program read a clean end after 1,000 of 2,000 bytes, and exited with 0.

**Cause.** The gateway and the host passed on any end of the stream as the end of the data.

**Fix.** Only the client's own end of data is passed on so. Any other resets the connection. `forkyard forward` does the same towards its client.

**Test.** `test_an_upload_to_a_port_that_is_cut_does_not_look_whole`, which failed without the fix.

**Cost.** A connection that is closed lasts a second longer. A server that is reset is not `Interrupted`, as a host cannot tell a dead gateway from a client that has gone.

**A bug of the fix.** An independent tester found that whole requests through E2B's proxy then ended with a reset too, which killed a plain socket server (BK-2). The Go client's `Close` now sends the end of the data, and
`Abort` resets. Both forwarders now pass on their own client's reset (BK-5). `test_a_whole_request_to_a_port_ends_with_no_reset` and `test_a_forwarded_upload_that_is_reset_does_not_look_whole` failed before.

**Attempts to break it.** An independent tester reran the first script, which passes. **One thing broke that had worked:** an ordinary request through E2B's port proxy ended with a reset, which killed a plain socket server (BK-2). And both forwarders passed a local client's reset on as a clean end (BK-5). All three scripts passed after 3d19b26, as did 20 MB sent just before a close.

**Still open.** BL-3, which an independent tester found. Since the fix of BK-2, E2B's port proxy again passes on its client's reset as a clean end, in an upload or on an upgraded connection, as it always closes with `Close` (`e2b/port.go`).
HTTP and WebSockets have their own framing, so few programs are misled. `test_e2b_passes_on_the_reset_of_an_upload_to_a_port` in [test_operations.py](../sdk/python/tests/bugs/test_operations.py) is expected to fail, under `make known`.
The tester who found BL-3 saw whole requests, a half-closed upgraded connection and 8 MB to a slow reader end cleanly through that proxy, and the scripts of BK-2 and BK-5 pass.
