# `forward` cuts an upload that waits for its server

**Ids:** GK-8. An independent check found it. It is fixed.

**How it showed.** A server in a sandbox accepted a connection, and began to read after 30 s. Its client sent 100 MiB through Python's `forward`. Both got a reset, and `.error` was `Unavailable`, on a healthy cluster.

**Control.** A server that reads after 5 s gets it all. So does one that reads after 40 s, through `forkyard forward`.

**Cause.** The SDK's sockets have a `TCP_USER_TIMEOUT` of 15 s, to notice a gateway that is cut off. Linux also applies it to a peer that answers, but whose window stays closed. With the option left out the upload passed.

**Fix.** Once a WebSocket is open, its socket loses `TCP_USER_TIMEOUT` and keeps its keepalives. The lead about `import_image` and `build_image` was not followed.

**Test.** `test_a_forwarded_upload_waits_for_a_busy_server` in [test_ports_and_input.py](../../sdk/python/tests/bugs/test_ports_and_input.py), which failed without the fix. It is in `make known`, as it is slow.

**Cost.** An idle connection still notices within 15 s that its gateway is cut off. One with bytes on their way now waits for the kernel's own limit, which is about 15 minutes.

**Attempts to break it.** Another independent check found that closing a client then hung beside an upload that nobody read (GL-1). Closing now gives such sockets their limit back, and `test_a_client_closes_beside_an_upload_that_nobody_reads` shows that, under `make known`.
A pause or a destroy reset a stalled upload at once.
