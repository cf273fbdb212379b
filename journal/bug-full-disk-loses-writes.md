# A full disk lost writes that had succeeded

**Ids.** DSK-9.

**How it showed.** A sandbox wrote and synced a thousand small files with holes, and then filled its disk. A hundred of them gave `EIO` from then on,
and no save succeeded.

**Cause.** ext4 takes the blocks of extent trees only when it writes data back, from a reserve of a fiftieth and at most 16 MiB. When that is empty it
drops the pages, and records no error that `Disk.Err` reads.

**Fix.** The reserve is a quarter of the limit, on top of it. A file needs such a block from its fifth extent on, so write-back in the order of
offsets never takes more than a fifth.

No reserve is enough against a program that dirties thousands of pages, fills its disk, and has each page written back by itself just before the last
extent of a full leaf. We ran that, and it used up 32 MiB. A disk that is seen with no block left therefore ends its sandbox with `LimitExceeded`,
which is scored. That is looked at with every event of a command, file call, capture and sample of the host; a program that frees room between two
looks keeps its `EIO`. `nodelalloc` would end that too, but the host's account of what it owes to its sandboxes rests on ext4's count of delayed
blocks. It was not built.

**Test.** `TestFillingTheDiskLosesNoEarlierWrite` fails with a reserve of a fiftieth. `TestUsingUpTheReserveForExtentsIsReported`, and
`test_filling_the_disk_loses_no_earlier_write` on a cluster.
Expected to fail, under `make known`: [split_extents_test.go](../internal/sandbox/disk/split_extents_test.go) uses the reserve up and then frees room. It loses 100 other files of 100, and the disk reports nothing.

**Cost.** `df` shows a size that is a quarter larger; what is free is as before. A sandbox that keeps writing and deleting can take that much more of
its host's disk.

**Attempts to break it.** A reviewer who did not write the fix filled disks of 16 and 48 MiB under random `O_DIRECT` pages in an allocated file,
random and descending pages with `sync_file_range`, and files of five extents. None gave an error, and the hashes held after a pause.
