# `truncate` turned a large inherited file into zeros

**Ids.** DIS-3. **Found by** the independent check of 8c5bf625.

**How it showed.** A fork shortened a file of 12 MiB that had file capabilities, with `truncate(2)`. The file was then all zeros, also in the fork's snapshot. Sparse files did the same.

**Cause.** lazyfs tells overlayfs that a large or sparse file has no data, and the daemon fills the copy when overlayfs next lists its attributes ([the design](fill-holds-siblings.md)).
No listing comes if the attributes are up already, and lazyfs guessed whether they were from the number of the call that had copied them. `truncate` first removes `security.capability`, which copies up the attributes alone, so the guess was wrong.

**Fix.** The guess no longer decides it. Before lazyfs answers, the daemon opens the file that the thread is copying into, and confirms that it is unnamed, empty and has no origin yet (`Disk.HasTemporary`).
Only such a copy is followed by a listing. Without that proof the file is filled during the seek, or copied.

**Cost.** A first write to such a file has one more round trip between lazyfs and the daemon, during which the original's lock is held. It was not timed.
In return, one sandbox's `chmod` or rename of a file no longer sends its siblings' first writes the slow way.

**Test.** `TestATruncatedFileWithCapabilitiesKeepsItsData` got zeros for all three kinds of file without the fix.
