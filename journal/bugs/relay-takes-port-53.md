# Egress takes port 53 from a sandbox

**Status.** Fixed in part.

**Ids.** CX-7. **Found by** the independent check of afa1f0ce.

**How it shows.** With egress, binding TCP `0.0.0.0:53` gives `EADDRINUSE`. With the network closed it works, but `fork(network=True)` of that snapshot is `Incompatible`. `forkyard update --network open` of the paused sandbox succeeds, and its resume is then `Incompatible`.

**Cause.** `startRelay` (`internal/sandbox/egress/relay.go`) listens on 127.0.0.11:53 inside the sandbox. By reading, its port 1 is the same.

**Fix.** TCP's port 53 is steered to the relay's one listener. UDP's answers must come from port 53, so that socket stays. Rewriting their port was tried: the kernel refuses such a rule in a user namespace.

**Test.** `test_a_sandbox_with_egress_can_listen_on_port_53`, in `sdk/python/tests/bugs/test_egress.py`.

**Cost.** One more rule for each sandbox with egress.
