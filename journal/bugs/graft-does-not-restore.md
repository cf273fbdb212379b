# A rollout makes its grader's fork fail as if the cluster had

**Status.** Fixed.

**Ids.** FS-5.

**Found by** the independent check of afa1f0ce.

**How it shows.** The rollout removes the directory of a process's unlinked file, takes such a file's name, or empties a directory that is half read. The grader's fork is `Incompatible` or `Corrupt`.

**Cause.** A graft was checked only against a list of paths in use, and was the one snapshot that had no trial.

**Fix.** A graft onto processes is restored on trial. If that fails, the snapshot is tried without it, and if that passes the fork is `Invalid`. As for any capture, it goes untried on a host with no room, or one that cannot run the snapshot.

**Test.** `test_a_graft_that_cannot_be_restored_is_no_fault_of_the_cluster` failed in its three forms without the fix. The first two [are now graded](graft-refuses-removed-files.md).

**Cost.** One more restore for each new graft onto a snapshot with processes.
