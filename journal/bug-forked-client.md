# A Client does not survive a fork of its process

**Ids:** CL-16. It is open.

**How it shows.** A Python `Client` that a forked worker inherits fails there, and stalls its parent for a minute.

**Cause.** The child keeps the parent's session (`_transport.py`), and takes a socket out of the epoll set that both share.

**Test.** Expected to fail:
- `test_a_client_survives_a_fork_of_its_process` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`

**Fix.** None has been tried yet.
