# Sockets name another peer or address once theirs has gone

**Ids.** CHK-13

**How it showed.** In the random test of descriptors (seeds 467093883, 467093884 and 467093888). After a fork:
- `SO_PEERCRED` of a Unix connection that waited to be accepted names the process that now holds its client's socket, if the one that connected has exited.
- A Unix datagram socket whose peer has closed has an empty peer name, and init's credentials.
- A socket whose `connect` to `::1` was refused has the address `::ffff:127.0.0.1`.

**Cause.** Not looked for. In each case the restore uses a stand-in for what has gone.

**Fix.** Open.

**Test.** Three are expected to fail, in [test_twins.py](../sdk/python/tests/bugs/test_twins.py).
