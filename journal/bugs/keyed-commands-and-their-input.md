# A command's key stood for too little

**Status.** Fixed.

**Ids.** SD-3, SD-4 and SD-8. **Found by** the independent check of afa1f0ce.

| | How it showed | Cause | Fix |
|---|---|---|---|
| SD-4 | After a rollback, `exec(key=, snapshot=True)` gave the old branch's snapshot. | The snapshot's key was the command's id. | It also has the time at which the command started. A generation would take a second snapshot after a loss. |
| SD-8 | A key with another program on stdin gave the first one's result. | The request's hash left out the input and `keep`. | Both are compared, and a difference is `AlreadyExists`. So is a fork's key with other variables or limits. |
| SD-3 | Streamed input that was repeated in other pieces gained or lost bytes. | A piece's key was its offset alone. | A piece says where it begins, with the CRC-32 of what precedes it. The host compares what it has had, and takes the rest. |

The sums are kept as pairs among the sandbox's keys, which every release saves, so they need no new level. Pieces of a fixed size would stall interactive input.

**Cost.** Up to 64 bytes for a command with `key=`, and a checksum of streamed input.

**Limits.** A repeat with no input at all gets the first result, as a gateway's own retry has none. The snapshot is taken when a caller first hears of the command's end.

**Tests.** `sdk/python/tests/bugs/test_repeats.py`.
