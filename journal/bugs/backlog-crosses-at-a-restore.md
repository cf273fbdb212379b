# A full loopback connection's backlog crosses to the receiver at a restore

**Ids:** ST-13. **Found by** a review of the fix of [ST-2](parked-and-never-woken.md).

**How it showed.** A sender whose peer does not read has 3.8 MB unsent. After a park it has none, so a blocked `send` goes on with no reader, and `TCP_USER_TIMEOUT` never fires. No byte is wrong.

**Cause.** While the receiver was given back what it had received, its buffer had no limit, and its acknowledgements offered a window to match. TCP never takes an offer back, so the smaller buffer came too late.

**Fix.** Once the buffer has its old size, the window is shut on both sides in repair mode, and a peek has the receiver offer the room that it really has (`withdrawWindow`).

**Test.** `keeps_a_backlog_with_its_sender` in `fds/testdata/leftovers.py`: without the fix none of 2,850,000 bytes was left with the sender. `TestAFullConnectionTimesOutAfterAPark`, in `make known`, is now a plain test.

**Cost.** About fifteen more calls in the restore of each connection that has a backlog.

**Attempts to break it.** An independent review ran each case through a snapshot, a fork, a pause and a park: 12 MiB of backlog with a FIN behind it, and senders blocked in both directions. Both held.
