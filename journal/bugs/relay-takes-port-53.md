# Egress takes port 53 from a sandbox

**Status.** Open.

**Ids.** CX-7. **Found by** the independent check of afa1f0ce.

**How it shows.** With egress, binding TCP `0.0.0.0:53` gives `EADDRINUSE`. With the network closed it works, but `fork(network=True)` of that snapshot is `Incompatible`. `forkyard update --network open` of the paused sandbox succeeds, and its resume is then `Incompatible`.

**Cause.** `startRelay` (`internal/sandbox/egress/relay.go`) listens on 127.0.0.11:53 inside the sandbox. By reading, its port 1 is the same.

**Likely cure,** not tried. Steer what is sent to 127.0.0.11:53 to a socket on another port, as connections are steered (`intercept.go`). Choose ports that the restored programs do not have.

**Test.** `test_a_sandbox_with_egress_can_listen_on_port_53`, in `sdk/python/tests/bugs/test_egress.py`.
