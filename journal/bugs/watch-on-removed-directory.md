# A watch on a removed directory that was still in use kept a sandbox from being saved

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids.** ST-9. The refusal is fixed. That the watch ends early is open. **Found by** the review of 20b9ba7.

**How it showed.** A watcher watched `logs/`, a server had `logs/a` open, and `logs/` was removed. Every capture was refused until the
server ended.

**Cause.** The watch lives for as long as anything holds the directory, and the capture knew only descriptors and paths.

**Fix.** A watch on the disk's device that a complete search does not find is on a removed file. It is ended at the capture, with
`IN_DELETE_SELF` and `IN_IGNORED` queued, which is earlier than the kernel would. The search now takes in the part of `/dev` that is on the
disk. Watches on other file systems, or after a search that could not read a directory, are still refused.

To end it on time, a restore would have to make the directory again around whatever holds it. But nothing tells a capture which that is: an unlinked file shows only the path that it had, which other
directories may have had too, and there is no way to open its parent. A wrong guess would delay the event for ever, where now it is true and early.

**Test.** `keeps_a_watcher_of_a_removed_directory` in `fds/testdata/rare.py`. Without the fix it was refused. Expected to fail, in
[test_kernel_state.py](../../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`:
`test_a_watch_on_a_removed_directory_ends_at_the_last_close`.

**Cost.** One search of the whole disk, at the first capture that meets such a watch.

**Attempts to break it.** An independent review tried three nested watched directories that were removed while held by an
open file, a child's directory, a mapping or a bound socket, and in `/dev/shm` and `/run`. No fork or park was refused, and a watch beside
them still fired.

We ran 171 of ZDTM's tests of sockets, pipes, terminals, timers and files through seven kinds of move. None failed for this fix.
