# A congested link killed a daemon whose sandboxes were frozen

**Ids:** HS-2. **Found by** the independent check of afa1f0ce.

**How it showed.** Replies from etcd and the store took 4.8 s for 7.3 s, and then none came for 3 s. The daemon was killed, and every sandbox was lost.

**Cause.** Each renewal armed the daemon's kill timer, and only the warden's word for that deadline called it off. The warden gave it only as it froze the sandboxes.
If a renewal came and ran out while they were still frozen, as the daemon had yet to take the freeze over, it said nothing.

**Fix.** The warden's word holds for as long as the sandboxes are frozen, whatever deadlines come, and it arms the timer again before it thaws them. That came with [the backstop](stopped-daemon.md).
A first fix had the warden confirm every deadline that passes, which also cured this.

**Cost.** None.

**Test.** `TestADeadlineThatPassesDuringATakeoverKillsNobody`, and `BUG_ARM_WHILE_FROZEN` in the model. They replace a test of the first fix, which failed without that.
