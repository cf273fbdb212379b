# The directory store acknowledged a pack whose write had failed

**Ids.** RS-1. **Found by** the review of 20b9ba7.

**How it showed.** The store's device failed its writes for a moment. The snapshot was acknowledged, and once the host's cache was evicted
every fork gave an I/O error.

**Cause.** `Put` paced the write-back with `sync_file_range` on the descriptor that it then synced. Linux reports a failed write-back once
to each open file, so the first call used the error up and `fsync` succeeded.

**Fix.** The pacing has a descriptor of its own. The other callers of `pagecache.Flush` write what is hashed, or what the overlay records
errors for. `fsck` lists a pack that gives `EIO` as damaged, and goes on
(`TestFsckListsAPackThatTheDiskCannotRead`).

**Test.** `TestAWriteThatTheDeviceLosesIsNotAcknowledged` in `test/device` puts the store on an ext4 whose loop device runs out of room. It
failed without the fix.

**Cost.** One more `open` for each object.

**Attempts to break it.** An independent review tried a device that gave `EIO` for 0.3, 1 and 3 s during a snapshot, one that failed every other 10 ms, and 2 s of
`EIO` during a pause. Each save was refused as `Unavailable`, or had the right bytes after an eviction.
