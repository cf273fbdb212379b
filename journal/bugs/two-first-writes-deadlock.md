# Two first writes and a seek stopped a sandbox for good

**Ids.** UC-8. **Found by** an independent check.

**How it showed.** In a fork, two workers appended to two inherited logs while an older process polled their ends with `lseek`. The whole sandbox stood still, its command was a `CommandTimeout`, and a pause failed.

**Cause.** The first writer had the gate, and stopped the processes in their order. The reader could not stop, as it waited for the lock of the second writer's file. That writer waited at the gate,
and gives way only once it is interrupted, but its turn never came. After 10 s they changed places.

**Fix.** When a thread is slow to stop, those that wait at the gate in a copy-up are interrupted out of their turn, as those in a `splice` are (`interruptLockHolders`). That holds for a capture's stop too.

**Test.** `TestSandbox/TwoFirstWritesPassAReaderThatSeeks` takes two seconds, and ran into its limit of two minutes without the fix.

**Cost.** Such a copy starts afresh, as it would have at its turn.

**Attempts to break it.** An independent check ran three first writes at a time beside a seeker and late mappers, in 27 runs, half of them under repeated snapshots. None stood still.
**But the child of a `vfork` is now interrupted out of its turn too (XC-6).** If it has a signal handler and makes a first write during a capture, the two wait 10 s for each other, as before; that was `Uncapturable`, and now earns `Unavailable`, as a `splice` in such a child already did.
