# Small errors of the Python SDK

**Ids:** CL-20. **Found by** the review of 20b9ba7.

**How it showed.** `read(length=-1)` gave nothing, `write(mode=0)` gave 0644, a timeout under a microsecond meant none, and a proxy's 404 was called `Invalid`. `build_image` waited a day for a gateway that hung.

**Cause.** Odd values were taken for absent ones. The transport believed any 404, and very slow calls had no sign of life.

**Fix.** A negative length and a mode of zero are `Invalid`, `upload` keeps that mode, and a tiny duration is rounded up. A bare 404 is `Unavailable`. During a very slow call the client asks the same gateway for `/healthz`,
and gives the try up if that goes unanswered for a minute.

**Test.** Three tests in [test_clients.py](../../sdk/python/tests/bugs/test_clients.py), two of them expected failures until the fix, and two in [test_transport.py](../../sdk/python/tests/test_transport.py).

**Cost.** A `FORKYARD_URL` that names some other server is reported only after the client's patience.

**Attempts to break it.** An independent review tried NaN, infinity and huge values, which are `Invalid`. A tiny negative time to live meant for ever, which is mended. Bits of a mode above 0o7777 are ignored,
and a read of no bytes does not look for its file. Nobody else has tried the hung gateway.
