# A replay lets a later call overtake a cancelled command

**Ids:** CF-2. [An independent check](../runs/check-of-2c40d0ad.md) found it. It is open.

**How it shows.** A caller gives up `sleep 1; printf a >>/log; sleep 100` after 3 s, and then runs `printf b >>/log`. The log has `ab`. After `recover(replay=True)` it has `ba`, and there is no error.
The Go client did the same once without the first `sleep`, on a busy machine.

**Cause.** A replay waits only for the endings that the caller had seen. A cancelled command has none, so it gets none of the time that it had, and none of its output is compared.
The manual says so of background jobs, but this caller never asked for one.

**What a fix needs.** None has been tried. The replay could wait for as long as the caller did and compare the output so far, or else be `Diverged`.

**Test.** None yet.
