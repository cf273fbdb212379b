# `raise-level` succeeded at a gateway that had not been upgraded

**Id.** RF-3. **Found by** the check of fa0a53cc.

**How it showed.** With a gateway of afa1f0ce in its URL, the new command line exited with 0 and printed "The cluster is at level 2".

**Cause.** A gateway raises the cluster to its own highest level, and the command line took any.

**Fix.** A level below its own is `Incompatible`. The old gateway has by then raised a cluster at level 1 to 2, if all its roles have that.

**Test.** `TestRaiseLevelFailsAtAnOlderGateway`, which failed without the fix.
