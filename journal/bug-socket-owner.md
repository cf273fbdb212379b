# Restored sockets belong to root

**Ids:** ST-6. It is open.

**How it shows.** Every socket belongs to root after a restore, so another user's server cannot share its own port.

**Cause.** Init makes all sockets (`fds/socket.go`), and the owner is not saved.

**Test.** Expected to fail:
- `test_a_users_server_can_share_its_own_port` in [sdk/python/tests/bugs/test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`

**Fix.** None has been tried yet.
