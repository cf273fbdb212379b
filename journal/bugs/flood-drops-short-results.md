# A flood of output pushed other commands' short results out

**Ids:** HO-19. It came with the fix of HO-2. **Found by** the check of the promises.

**How it showed.** Once, in `make promises` on 9d637a9 with seed 457826. While 32 neighbours printed 7 MiB each on a host of 1 GiB, a command with 100 bytes of output was repeated with its key
2 s after its answer, and ended as `Interrupted`: its output was no longer kept. That breaks P47 and P56. Nothing was scored, and nothing ran twice.

**Cause.** The host's pool dropped output that had been sent oldest first, whatever its size. That this is what the check met is inferred from the error.

**Fix.** Sent outputs of up to 16 KiB keep an eighth of the pool's memory, or as much as longer ones that have been sent, and only others of their kind push them out.

**Test.** `TestShortStreamsOutlastAFlood` (sandbox/spool). Two of its three cases failed without the fix.

**Cost.** Large outputs have that much less room. A repeat that needs a larger output during a flood can still be `Interrupted`, as the pool is bounded.

**Attempts to break it.** An independent review ran 600,000 random operations and 40 concurrent runs, which kept the package's invariants and its bound. They found that the eighth was also a cap, so that
short results were dropped while an older flood stayed. That is mended (`TestShortStreamsTakeTheRoomOfAnOldFlood`, which failed before).
