# After one `SlowDown`, saves no longer wrote around a silent storage node

**Ids.** GRD-3. **Found by** the check of 8c5bf625's guards.

**How it showed.** The store refused one write of an earlier snapshot. The next snapshot then waited all 30 s for a silent node, where it would have taken 0.3 s.

**Cause.** A write that waited for the throttle, failed once, or met one refused read in its guard was marked as held, and so as not worth a new name. Nothing cleared that mark.

**Fix.** A write is held only while it waits for its turn or backs off, and only if no earlier try of it is silent. Its silence counts from when that ended, so a store that keeps refusing still gets no new names. Witnesses go through the same code.

**Test.** `TestAWriteThatWasHeldBackStillGetsANewName`.
