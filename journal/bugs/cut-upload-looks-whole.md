# A program took half of an upload to its port for the whole

**Status.** BL-3 is fixed. Go's proxy shows a clean end of an upgraded client's data by `CloseWrite`, so a close without that is a reset. An upload counts as cut until its answer is whole. What follows is how it stood before.

**Ids:** TC-7, BL-3. Independent checks found them.

**How it showed.** A gateway died during an upload through a forwarded port. The program read a clean end after 1,000 of 2,000 bytes, and exited with 0.

**Cause.** The gateway and the host passed on any end of the stream as the end of the data.

**Fix.** Only the client's own end of data is passed on so. Any other resets the connection. `forkyard forward` does the same towards its client.

**Test.** `test_an_upload_to_a_port_that_is_cut_does_not_look_whole`, which failed without the fix.

**Cost.** A connection that is closed lasts a second longer. A server that is reset is not `Interrupted`, as a host cannot tell a dead gateway from a client that has gone.

**A bug of the fix.** An independent check found that whole requests through E2B's proxy then ended with a reset too, which killed a plain socket server (BK-2). The Go client's `Close` now sends the end of the data, and
`Abort` resets. Both forwarders now pass on their own client's reset (BK-5). `test_a_whole_request_to_a_port_ends_with_no_reset` and `test_a_forwarded_upload_that_is_reset_does_not_look_whole` failed before.

**Attempts to break it.** An independent check reran the first script, which passes. **One thing broke that had worked:** an ordinary request through E2B's port proxy ended with a reset, which killed a plain socket server (BK-2). And both forwarders passed a local client's reset on as a clean end (BK-5). All three scripts passed after 3d19b26, as did 20 MB sent just before a close.

**BL-3.** Since the fix of BK-2, E2B's port proxy again passed on its client's reset as a clean end, as it always closed with `Close` (`e2b/port.go`). It now resets if its client has gone in the middle of a request's body,
before any answer. `test_only_an_upload_that_is_cut_ends_with_a_reset` failed without that. It costs a server that does not expect a reset its life, as a direct connection would.

**Attempts to break it (BL-3).** An independent check ended nine kinds of request, each with a reset and with a close. Whole bodies ended cleanly, whether empty, chunked, of 8 MB or sent with `Expect`. Those that were cut, even before their first byte, ended with a reset, where 4cffd5c gave a clean end.

**Still open.** BL-3 on an upgraded connection, whose errors Go's proxy does not show, and in an upload that the program has begun to answer, where a reset could meet an ordinary early answer.
HTTP and WebSockets have their own framing, so few programs are misled. One row of `test_e2b_passes_on_the_reset_of_an_upload_to_a_port` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py) is expected to fail, under `make known`.
The check that found BL-3 saw whole requests, a half-closed upgraded connection and 8 MB to a slow reader end cleanly through that proxy, and the scripts of BK-2 and BK-5 pass.
