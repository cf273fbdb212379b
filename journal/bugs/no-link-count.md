# A failed write to a hard link prevented every capture

**Ids.** DSK-8. **Found by** the review of 20b9ba7.

**How it showed.** `echo new >a` met a full disk, where `a` was inherited and had two names. Every save then said `no link count`.

**Cause.** Overlayfs had put the copy into its index, and had no block for the `nlink` attribute, which did not fit in an inode of 256 bytes. The
capture took that for an error. The kernel is misled too: once it has dropped the inode, it shows one link for the two names.

**Fix.** Inodes have 512 bytes, so overlayfs's attributes need no block. Where a file's own attributes fill the inode it can still happen, and the
capture then takes the original's count.

**Test.** `TestAFailedWriteToAHardLinkLeavesADiskThatCanBeCaptured` failed with `no link count`, and with only the second half of the fix it showed
the wrong count. `TestACopyWithoutALinkCountHasThatOfItsOriginal` covers the rest.

**Cost.** Each new file takes 256 bytes more of the host's disk and page cache.

**Attempts to break it.** An independent review read it, and found nothing. They ran nothing against it.
