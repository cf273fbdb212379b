# Forks were admitted where their restores could not fit

**Ids.** UCO-1 and UCO-3. **Found by** the independent check of 9b7acf00. Both are fixed.

**How it showed.** A task's server had 200 MiB of shared memory, and was forked 16 ways on a host of 2 GiB. The kernel killed strangers' processes, and their sandboxes were lost (UCO-1).
A server with 250 MiB of small files open for writing was forked 16 ways with 2.9 GiB of disk free. The fork succeeded, and 15 children were lost (UCO-3).

**Cause.** A restore copies shared memory, queued data, deleted files and the small files that are open for writing. No freeze or hold can stop a restore, and admission charged each fork a fixed 2 MiB.

**Fix.** A start works those sizes out from its saved state, and claims them before it copies (`sandbox/start_room.go`). So nothing new is stored, and old snapshots are covered too.
- For 8 MiB or more of memory it waits in the line of the large reads, for which the host parks other sandboxes. After a minute it is `Refused`. Resumes wait there too.
- For 16 MiB or more of files, a fork claims the disk as a trial restore does, and is `Refused` at once if that is short. Files that will be cloned are left out. A resume from a pause was already admitted by its record.

**What is left.** The gateway places a fork before the host knows these sizes. So such a refusal does not wait for the fork's `queue`, and no other host is tried. The sizes would have to be in the snapshot's record.

**Tests.** `TestAStartWaitsForRoomForItsSharedMemory` and `TestAForkClaimsTheDiskForTheFilesThatItCopies` failed without the fix. In the check's own scripts all 16 forks or resumes now live and no stranger is lost, and the fork on the short disk is `Refused`.
