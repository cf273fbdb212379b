# A restore could need more room than the sandbox's disk had

**Ids.** DSK-4. **Found by** the review of 20b9ba7.

**How it showed.** With `disk_mb=64`, twelve sparse files that were open for writing and used 1 MiB made every resume say `no space left on
device`. So did an inherited file that was deleted while open, on a nearly full disk, even after a park.

**Cause.** The restore wrote to the sandbox's own upper layer: overlayfs fills holes by the MiB, and a deleted inherited file took no room
before. Nothing compared the sum with the room.

**Fix.** The capture adds up what its restore will write. If that would cost over a sixteenth of the free room, a new disk is made larger
and then shrunk to what was free, and deleted inherited files go to a spare disk that lasts as long as the run. That also serves a wake,
whose disk cannot grow. Sums beyond four times the limit and 1 GiB are refused by name. The copy of a small file that is only mapped for
reading may fail, which a wake on a full disk had not survived. Saves from before have no sum. A restore that still fills
its own disk fails [its trial](../trial-restore.md), or else is `Incompatible` and not `Refused`; the files can then be had without the processes.

**Test.** `TestSandbox/RestoresHaveRoomForHoles`, `RestoresHaveRoomForDeleted`, `RestoresNeedNoRoomForMapped` and `RestoresHaveBoundedRoom`.
The first two also check that the room is what it was. All failed without the fix. So did `TestTheTrialRestore/AWakeThatFillsItsOwnDiskSaysSo`.

**Cost.** Such a restore waits for a disk of another size. A sandbox can write into the holes that were filled, and so pass its limit by up
to that bound. `State` and `Ghost` have new fields.

**Attempts to break it.** An independent review tried, on a full disk of 256 MiB, an inherited file of 100 MB open for
appending, a deleted one of 60 MB and an `O_TMPFILE`; all of Python's libraries touched; and 300 deleted files with no inode left. All held.
