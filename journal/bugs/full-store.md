# A store that was full, or failed writes, went unreported and could not be collected

**Ids:** OU-7, OU-11, OU-19. The check of 81adfa8a found them.

**How it showed.** With the store's disk or quota full, creates were admitted and everything reported health (OU-7), and no collection could run (OU-11). A host whose writes failed with anything but 403 reported health, and got sandboxes (OU-19).

**Cause.** A host noted only denials, and an idle one never wrote. A collection puts a mark before it deletes.

**Fix.** Every host probes with a write. Any write that is refused, or whose tries keep failing, is a problem until one as large has been taken, and other hosts get the sandboxes. While the store says that it is full, creates, forks and snapshots are `Refused`.
A collection whose mark does not fit deletes first, and then puts it.

**Cost.** An idle host writes and deletes an empty object every 10 s.

**Limits.** Until that mark fits, a restore of etcd to a backup from after the last one is noticed only with `fsck --restored`. A full store that still takes empty objects is noticed at a host's first failed save. Writes that only hang count after two minutes, and not on an idle host.

**Test.** `TestAFullStoreRefusesWorkAndCanBeCollected` and `TestAnIdleHostWhoseWritesFailSaysSo`, on imitations of MinIO's and Ceph's answers. Both failed without the fix, the first before its collection. The check's own script was not kept, and so was not rerun.
