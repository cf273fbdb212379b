# A drained host takes sandboxes again once its daemon starts afresh, as after a cut from etcd

**Ids:** OT-2. An independent check of afa1f0ce found it. It is open.

**How it shows.** After a cut from etcd of 20 s a drained host was `live`, and got new sandboxes.

**Cause.** Draining is kept only in the daemon's memory.

**What a fix needs.** None has been tried. The warden should keep it for its next daemon.

**Test.** `TestADrainOutlastsItsDaemon`. It is marked as expected to fail.
