# Egress drops a server's early answer to an upload

**Status.** Fixed.

**Ids.** CX-3. **Found by** the independent check of afa1f0ce.

**How it shows.** A server answers 401 or 413 and closes, without reading a body of 2 MB. On the host a client gets that answer 300 times in 300, and in a sandbox 146 and 171 times. The rest are `ECONNRESET`, or now and then a clean end with no bytes.

**Cause.** In `join` (`internal/sandbox/egress/relay.go`) a failed write in one direction resets both sockets, so what the other has received and not passed on is lost. By reading, the clean end comes when the write has used up the socket's error: the read then sees EOF and calls `CloseWrite`, so a cut answer can look whole.

**Fix.** After a failed write the other way passes on what it has, for up to 10 s, and only then are both reset. A socket whose write met `ECONNRESET` gives no EOF. A fence still resets at once.

**Test.** `test_a_servers_early_answer_to_an_upload_arrives`, in `sdk/python/tests/bugs/test_egress.py`.

**Cost.** None is known.
