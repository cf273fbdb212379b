# A full disk lost writes that had succeeded

**Ids.** DSK-9. What is left needs a program that sets out to cause it, and is always reported.

**Found by** the review of 20b9ba7; what is left by our own tests.

**How it showed.** A sandbox wrote and synced a thousand small files with holes, and then filled its disk. A hundred of them gave `EIO` from then on,
and no save succeeded.

**Cause.** ext4 takes the blocks of extent trees only when it writes data back, from a reserve of a fiftieth and at most 16 MiB. When that is empty it
drops the pages, and records no error that `Disk.Err` reads.

**Fix.** The reserve is a quarter of the limit, on top of it. A file needs such a block from its fifth extent on, so write-back in the order of
offsets never takes more than a fifth.

No reserve is enough against a program that dirties thousands of pages, fills its disk, and has each page written back by itself just before the last
extent of a full leaf: each then takes a block for every level of the tree. A disk that has dropped pages therefore ends its sandbox with `LimitExceeded`, which is
scored. At first that was seen only while no block was left, so a program that freed room in time kept its zeros. Now `Disk.Err` also reads ext4's count of
messages, as the message is the one trace that it leaves. If the host's disk has ever failed one of that disk's requests, the loss is the host's.

**The attempt at the rest.** With `nodelalloc` the test below loses nothing. But on four cores, in three alternating runs, writing 256 MiB took 255 to 336 ms against 67 to 157,
and 5,000 small files 566 to 736 ms against 449 to 571. Worse, the host's account of what it owes to its sandboxes rests on ext4's count of delayed blocks. After a file was deleted
and another written, it owed nothing by that account, and write-back then took 248 MiB. That would lose ordinary programs' writes on a nearly full host, so it was not kept.

**Test.** `TestFillingTheDiskLosesNoEarlierWrite` fails with a reserve of a fiftieth. `TestUsingUpTheReserveForExtentsIsReported`, and
`test_filling_the_disk_loses_no_earlier_write` on a cluster. `TestWritesThatAFullDiskHasDroppedAreReported` lost 100 files with no error before the count was read. Expected to fail, under
`make known`: `TestWritingBackSinglePagesOnAFullDiskLosesNoOtherFile`.

**Cost.** `df` shows a size that is a quarter larger; what is free is as before. A sandbox that keeps writing and deleting can take that much more of
its host's disk. `Disk.Err` reads one more file of sysfs.

**Attempts to break it.** An independent review filled disks of 16 and 48 MiB under random `O_DIRECT` pages in an allocated file,
random and descending pages with `sync_file_range`, and files of five extents. None gave an error, and the hashes held after a pause.
An independent check reran the first case, which held, and tried to make ext4 print a message that would end a sandbox falsely. Three processes kept disks of
32 and 128 MiB full for 16 s with random direct, buffered and mapped writes, `fallocate` in eight modes, truncations, attributes, flags and `FIEMAP`. Neither
sandbox was ended, and their snapshots succeeded.

**Its ending: an explicit error that no ordinary program meets.** Three more cures were weighed on paper.
- A reserve for the worst order is a block for each level of the tree for each page, several times the limit. ext4 spreads its writes over the whole image, so any sandbox could take that much of its host's disk.
- Denying the calls that write single pages back would have to include `O_DIRECT` and `fallocate`, which databases need.
- Saving the other files as the sandbox ends, as [a salvage](../salvage.md) does, needs to know which have lost pages. They read as zeros, and ext4 names them only in the kernel's log, at a limited rate. The last save is right, and so the sandbox goes back to that.
