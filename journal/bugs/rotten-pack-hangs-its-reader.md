# A pack that has rotted under MinIO hangs its reader

**Ids.** XPL-3, in its form with bit rot. **Found by** the check of be7f63f2. 8c5bf625 has it too. It is open.

**How it showed.** 300 bytes of one pack were overwritten on MinIO's disk, and no peer had the pack. A command that read it had no answer after 420 s, and its sandbox stayed live. The store served all else.

**Cause.** MinIO's replies were recorded. It answers 206 for any range, sends the bytes before the damaged block of 1 MiB, and hangs up. That counted as a broken connection, so each fetch tried for two minutes before it failed.
By reading, the reader then waited that long for each request that joined sound chunks to the damaged block, and for three more of them at the block itself.

**A fix that was undone (cd2eb4e7).** A read failed once its tries had been cut off for ten seconds, none further on than the last. That counted as a refused pack does, so the reader was given up after three minutes if the store answered for other names. The script's sandbox was then `SandboxLost` after 203 s.
But the check of 36cb4229 put a proxy in front of MinIO that hung up after 32 KiB of every reply (VHO-3). Sandboxes were lost after about 250 s in four runs of four, where 9b7acf00 still waited at 450 s and lost nothing.
The question for other names is `blob.Probe`, whose short 404 passes such a proxy. Losing every sandbox that reads is worse than one command that hangs, so the fix is undone.

**A cure to try.** The same, but only a whole reply for another pack, longer than the cut, shows that the store works.

**Wrong guesses.** That such a fetch never fails, because each try's bytes count as progress. A marked test with a fetch that never ends stood for that, and was replaced by one on MinIO itself. And that MinIO answers `SlowDownRead`, which would have throttled the probes.

**Tests.** `TestAReadOfABlockThatHasRottedUnderMinIOEndsSoon` is marked as expected to fail.
