# A FIFO's new reader sees a hangup that only an older one should

**Ids.** CHK-16. **Found by** our own random test.

**How it showed.** In the random test of descriptors (seed 571054156). One reader of a FIFO had seen its writer close, and another was opened afterwards. After a fork `poll` gave `POLLHUP` for both.

**Cause.** The kernel keeps, for each reader, whether it has met a writer. Probably a restore keeps that once for the FIFO.

**Fix.** Each reader records whether it has seen a writer go. Those that have not are opened after the restore's own writer has closed.

**Test.** `keeps_a_hangup_to_the_reader_that_saw_the_writer` in `fds/testdata/leftovers.py`, which failed without the fix.

**Cost.** `File` has a new field.

**Attempts to break it.** An independent review ran the random test with such steps put back, for 6 seeds of 40 rounds, with no difference.
