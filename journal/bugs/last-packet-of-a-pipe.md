# The last packet of a pipe came back as plain bytes

**Ids.** ST-14. **Found by** our own random test.

**How it showed.** In the random test of descriptors (seed 504147116). A pipe made with `O_DIRECT` held one packet, and its writer had closed. After a restore a short read no longer discarded the rest.

**Cause.** A capture knew of packets by a writer's flag, or by finding several.

**Fix.** It makes a short read of its own copy.

**Test.** `keeps_the_last_packet_of_a_pipe` in `fds/testdata/leftovers.py`, which failed without the fix.

**Cost.** Three more calls for each pipe that holds up to a page.

**Attempts to break it.** An independent review took a lone packet through a snapshot, a fork, a pause and a park. It held.
