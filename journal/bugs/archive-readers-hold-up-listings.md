# Slow readers of one sandbox's archive hold up others' listings

**Ids.** BH-1. Caused by the fix of [HS-5](reads-at-once.md), whose loss of a whole host was worse. **Found by** the independent check of 7b4c637b.

**How it shows.** On a host of 2 GiB, six `ReadArchive` calls, as of `docker cp`, each read a directory of 60,000 long names at 640 KiB/s. Another sandbox's `listdir` of 500 names then had no answer in a minute, twice. afa1f0ce takes 0.1 s. Three readers are not enough.

**Cause.** An archive keeps its share of `files.Host.names`, and the pool's turn, while it waits for its reader. One sandbox may have all of the pool, and a listing needs it from about 170 entries.

**Fix.** Archives have a pool of their own. They can still make each other wait, and are then `Refused` by name after a minute.

**Test.** `TestSlowArchivesHoldUpNoListing`.
