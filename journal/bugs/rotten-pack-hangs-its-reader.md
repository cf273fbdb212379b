# A pack that had rotted under MinIO hung its reader

**Ids.** XPL-3, in its form with bit rot. **Found by** the check of be7f63f2. 8c5bf625 has it too.

**How it showed.** 300 bytes of one pack were overwritten on MinIO's disk, and no peer had the pack. A command that read it had no answer after 420 s, and its sandbox stayed live. The store served all else.

**Cause.** MinIO's replies were recorded. It answers 206 for any range, sends the bytes before the damaged block of 1 MiB, and hangs up. That counted as a broken connection, so each fetch tried for two minutes before it failed.
By reading, the reader then waited that long for each request that joined sound chunks to the damaged block, and for three more of them at the block itself.

**Fix.** A read fails once its tries have been cut off for ten seconds, none further on than the last, at every endpoint (`blob/cut_replies.go`). That is no proof of damage, as a proxy could do the same.
So it counts as a refused pack does: the reader is given up after three minutes, and only while the store answers for other names.

**Wrong guesses.** That such a fetch never fails, because each try's bytes count as progress. A marked test with a fetch that never ends stood for that, and was replaced by one on MinIO itself. And that MinIO answers `SlowDownRead`, which would have throttled the probes.

**Limit.** A proxy that turns the cut into an error of its own still costs two minutes for each request.

**Tests.** `TestAReadOfABlockThatHasRottedUnderMinIOEndsSoon`, and the case "refused packs" of `TestOnlyALastingFailureEndsAReader`.
