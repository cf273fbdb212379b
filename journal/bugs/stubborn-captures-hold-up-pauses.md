# Sandboxes that could not be captured held up everybody else's pause

**Ids.** DSN-2. **Found by** the review of the design of 8c5bf625.

**How it showed.** On two cores, beside 32 rollouts with a traced process, an idle neighbour's pause took 19 s instead of 0.8 s.

**Cause.** A capture retried for 5 s, or waited 10 s for the child of a `vfork`, with its turns at `saving`, `AdmitPause`, the group's window and `pausing`. So did `Park`.

**Fix.** After its first few tries a capture leaves its turn while it waits, and takes it again for each try (`sandbox/budget/turn.go`). A group whose remaining captures all wait leaves its turn too, as one that waits for the store does.
We did not repeat the whole pause later, as that opens the gate between tries, and a stream of short traced commands could then starve it.

**Test.** `test_sandboxes_that_cannot_be_captured_hold_up_no_other_pause`, with both obstacles.

**Cost.** On a busy host such a capture gets fewer tries in its 20 s. Groups without a turn share the bound of 96 MiB on unstored bytes, so beyond 24 of them a group keeps its turn.
