# A rollout that removed a server's log was never graded

**Ids.** USR-3, for files that a process holds. **Found by** the independent check of 8c5bf625. It is fixed, but for the cases below.

**How it showed.** A task's server had its log in the repository. After `git clean -fd` or `git stash -u`, `grade` was `Invalid` at every attempt. So it was after a rebuild of a running program,
or the removal of a server's working directory or socket. An agent could void its score that way.

**Cause.** A restore opens files by their paths, so a graft that removed or replaced one was [refused](graft-swaps-an-open-file.md).

**Fix.** The graft rewrites the saved processes to what a capture would have found after such a removal (`process/fds/removed.go`). A restore has always been able to make deleted files, so no format changes.
- A file's contents are linked in from the task's tree as one more of the state's first blobs. The blobs of memory, and the working set's hints, are renumbered.
- A directory, a socket or a FIFO loses its name. A file that was deleted already is made elsewhere if its directory has gone or its name is taken, which was [FS-5](graft-does-not-restore.md).
- If a file is changed in place, descriptors and shared mappings see the new bytes. Private mappings keep the old ones, as they do in the rollout.

**What is still refused,** because going on could give a wrong answer:
- An open database is replaced by another. The old server would answer from the deleted one, as the check of 38235754 showed (VFI-4).
- Some of an open database's files are removed or replaced, and others are not. SQLite's, DuckDB's and LMDB's are known by their names. For any other, a removed file of a page or more that is open for update counts, if another in its directory is changed in place.
  So a rollout that restarts a server with such a database is still not graded (VFI-2, **open**, class D). Giving the old server all of the task's files, deleted, would grade it on the wrong rows.
- A removed file is open for writing, and has other names or is open in another container. Those would not see the copy's writes.
- The rollout still has a file that is open for writing, but the graft [had to renumber it](graft-renumbers.md).

A process does not follow a rename, as it does in the rollout: it keeps the task's file, deleted.

**A bug of the first fix (VFI-1),** found by the check of 36cb4229. It refused a split only if the kept file's bytes had changed. After a restart the new rows are all in the new log, so the old server kept the real database with a deleted log,
and two logs were written back to one file. The same rule took a text log or a lock beside a database for a part of it.

**Cost.** Each fork of such a graft writes the removed files to its disk, as it does any deleted file that is in use.

**Tests.** `TestARolloutThatHasRemovedAServersLogIsGraded`, and `TestProcessesKeepWhatAGraftRemoves`, in which each grader also moves to another host. `TestARolloutThatHasClosedAServersDatabaseIsGraded` is expected to fail.
