# A repeated pause waited minutes for one-byte reads from one slow storage disk

**Ids.** FLT-4. **Found by** the run of 8c5bf625 on 40 hosts.

**How it showed.** With one of twelve disks capped, the last sandboxes of a second pause were saved after 155 s, or not within 300 s.

**Cause.** After a silence an upload reads a byte of its earlier packs, to notice a restore of the store. Those reads had no way around a slow disk.

**Fix.** A pack whose read other reads have overtaken is treated as a late one, and its chunks are written again (`store/pack/verify.go`). So no save relies on a pack that was not confirmed. If all reads are slow, nothing is written again,
except by a repeated pause whose reads have all been silent for 10 s while the store answers a probe.

**Test.** `TestASaveDoesNotWaitForAReadFromOneSlowDisk`. The run on 40 hosts was not repeated.

**Cost.** Those packs are sent twice.
