# Narrowing open egress resets connections with a listed name

**Status.** Fixed.

**Ids.** CX-6. **Found by** the independent check of afa1f0ce.

**How it shows.** A sandbox with open egress is connected to `model.example.org`. After `forkyard update --network model.example.org` that connection gets `ECONNRESET`, and its command is scored. With the address listed in place of the name, it goes on.

**Cause.** `SetPolicy` (`internal/sandbox/egress/relay.go`) judges flows by the names learnt so far, and `learn` notes none that the policy of the time did not list.

**Fix.** The relay learns from every lookup, unless the query has answers of its own, which a resolver might send back.

**Test.** `test_narrowing_keeps_a_connection_with_a_listed_name`, in `sdk/python/tests/bugs/test_egress.py`.

**Cost.** None is known.
