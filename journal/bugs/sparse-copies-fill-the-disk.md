# Siblings that write a byte to a sparse file fill their host's disk

**Ids.** DIS-4. **Found** by the check of sandboxes' disks, of 8c5bf625. It is fixed.

**How it showed.** Twelve forks wrote two bytes to an inherited file of 2 GiB that had 500 MiB of data, on a host's disk of 4 GiB. All were `SandboxLost`.

**Cause.** The daemon copies a sparse file's data at its first write, and so it does for a clone that has failed. No freeze of the sandbox stops that, and nobody admitted it.

**Fix.** A copy of 8 MiB or more waits in the same line as a program's own [large write](one-large-read.md), and the host moves other sandboxes to make room. Any copy also waits, between its parts of 128 MiB, while its sandbox is held, if it is the only one.
The thread that waits for the copy cannot stop, and a pause may be what makes room. So a waiting copy gives way as soon as a stop interrupts its thread, which begins again afterwards.

**A wrong guess.** Admitting each part alone would let all twelve copy a little and then wait. None could finish, and each would have to give up its work to be moved.

**A second one.** The first fix let a copy wait while it held the original's lock, as it does once any sibling has changed the file's attributes. Siblings that wait for that lock cannot be stopped, so the host could move nobody,
and eleven of twelve calls were still waiting after two minutes. Such a copy is now admitted as its file is opened, before it takes the lock.
That was not enough. Admitted copies were held halfway, gave way, and began again under the lock, while the host tried the same two unstoppable sandboxes in turn. So an admitted copy now goes on beside others, and a sandbox that could not be moved is tried last.

**What is left.** A copy that begins with `truncate`, or that replaces a failed clone, can still wait under that lock, for up to two minutes. A thread that is stopped five times while it waits for one copy, without being moved, then makes that copy unadmitted.

**Tests.** `TestTheCopyOfASparseFileWaitsForRoom`.
