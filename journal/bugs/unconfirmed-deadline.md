# A congested link killed a daemon whose sandboxes were frozen

**Ids:** HS-2. **Found by** the independent check of afa1f0ce.

**How it showed.** Replies from etcd and the store took 4.8 s for 7.3 s, and then none came for 3 s. The daemon was killed, and every sandbox was lost.

**Cause.** Each renewal arms the daemon's kill timer, and only the warden's word for that deadline calls it off. The warden gave it only as it froze the sandboxes.
If a renewal came and ran out while they were still frozen, as the daemon had yet to take the freeze over, it said nothing.

**Fix.** The warden confirms every deadline that passes. A deadline that cannot be sent for lack of memory, and so could never have been confirmed, is sent again.
Rule 5 is as it was: the word follows the freeze, and a thaw follows a later deadline, which has armed the timer again.

**Cost.** None.

**Test.** `TestEveryDeadlineThatPassesIsConfirmed`, which failed without the fix.
