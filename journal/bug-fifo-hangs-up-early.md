# A FIFO's new reader sees a hangup that only an older one should

**Ids.** CHK-16

**How it showed.** In the random test of descriptors (seed 571054156). One reader of a FIFO had seen its writer close, and another was opened afterwards. After a fork `poll` gave `POLLHUP` for both.

**Cause.** The kernel keeps, for each reader, whether it has met a writer. Probably a restore keeps that once for the FIFO.

**Fix.** Open.

**Test.** Expected to fail, in [test_twins.py](../sdk/python/tests/bugs/test_twins.py): `test_a_fifo_that_was_opened_again_waits_for_its_next_writer`.
