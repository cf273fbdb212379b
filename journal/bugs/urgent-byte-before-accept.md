# A capture drops what follows an urgent byte on a connection that is not accepted

**Status.** Fixed, and its tests pass: [unread-input.md](../unread-input.md). What follows is the record up to then.

**Ids:** ZC-5. An independent check found it. db5afb69 has it too.

**How it shows.** A client sends some bytes, an urgent one, and some more, while its server has not accepted. Left alone, the server reads both runs. After a snapshot it reads the first and then gets `EAGAIN`, in the parent as in the child.
If the client has also reset the connection, the server sees a clean end in place of the rest and `ECONNRESET`. That breaks P1 and P2.

**Cause.** `takePending` (`fds/tcp_pending.go`) peeks with `unread`, which stops at the urgent mark. Only `captureTCP` looks for urgent data, and refuses it.

**Fix.** None has been tried. A refusal would come too late, since the capture has accepted the connection by then. It would have to read inline, keep the mark, and send that byte with `MSG_OOB` again.

**Test.** `test_a_snapshot_leaves_what_follows_an_urgent_byte_on_a_waiting_connection` in [test_sockets_and_names.py](../../sdk/python/tests/bugs/test_sockets_and_names.py) is expected to fail, under `make known`.
