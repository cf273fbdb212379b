# A drained host takes sandboxes again once its daemon starts afresh, as after a cut from etcd

**Ids:** OT-2. An independent check of afa1f0ce found it.

**How it showed.** After a cut from etcd of 20 s a drained host was `live`, and got new sandboxes.

**Cause.** Draining is kept only in the daemon's memory.

**Fix.** The warden keeps it for its later daemons (`warden.Drained`). Only a restart of the host ends a drain.

**Test.** `TestADrainOutlastsItsDaemon`. It failed without the fix.
