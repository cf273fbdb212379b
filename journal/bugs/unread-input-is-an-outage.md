# Input that waits for its reader is taken for an outage

**Ids:** GK-3. An independent check found it. It is fixed.

**How it showed.** A command was to begin reading after 240 s, and was sent 12 MiB. After 180 s Python's `send` raised `Unavailable`, on a healthy cluster.
Under our Inspect provider, a scorer gave 9 MiB of input and `timeout=220` to a program that never read it. The sample failed with `Unavailable`, and was not scored.

**Control.** A reader that begins after 20 s gets it all. So does one that begins after 250 s under `forkyard exec`. With 1 MiB, Inspect's scorer gets its `TimeoutError`.

**Cause.** `Input` waits while 4 MiB are unread, and says nothing meanwhile. The SDK takes 60 s of silence for a gateway that hangs, and gives up at the third such try.

**Fix.** An `Input` that has met silence is repeated as a very slow call, whose gateway is watched by `/healthz`. That first silence does not count against the client's patience. Other input still shares its connections.

**Test.** `test_input_that_waits_for_its_reader_is_no_outage` in [test_ports_and_input.py](../../sdk/python/tests/bugs/test_ports_and_input.py), which failed without the fix. It is in `make known`, as it takes four minutes.

**Cost.** Input that has waited for a minute takes two connections of its own, beyond `max_connections`. A `send` to a gateway that hangs gives up a minute or two later.

**Attempts to break it.** Another independent check killed, destroyed, paused and snapshotted beside waiting input, and all of that held. A waiting `send` outlives its client's `close`.
They found that input could now arrive twice (GL-7). After a lost answer the repeat waited behind its own bytes, and in 20 minutes its key was forgotten.
A repeat whose key is known no longer waits. `TestSandbox/RepeatedInputDoesNotWaitBehindItself` failed without that. Their case of 20 minutes now passes.
