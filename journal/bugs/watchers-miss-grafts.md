# Watchers heard nothing of a rollout's files, or had its grade refused

**Ids.** USR-2 and USR-3. [Files that a process has open](graft-refuses-removed-files.md) were fixed later. **Found by** the independent check of 8c5bf625.

**How it showed.** A task's snapshot had watchman, Gradle's daemon, Vite or Flask's reloader running. `grade` then tested the old code, and gave a right solution 0 with no error.
If the rollout had replaced a watched file, as `sed -i` and git do, `grade` was `Invalid`.

**Cause.** `files=` and `mounts=` change the tree beneath the saved processes. Their inotify watches were restored by path, with no events. A watch also counted as a use of its file, which had to stay the same inode.

**Fix.** The graft compares the two trees, wherever something is watched, and appends the events to the saved queues (`process/fds/watchers.go`). A restore already queues saved events, so no format changes.
- A file that keeps its inode is modified and closed, or has its attributes changed. Any other is deleted, created, modified and closed. A watch that asks only for renames gets those, each with a cookie of its own, as two were once taken for one rename (XDI-3).
- A watch on a file that is gone or replaced gets `IN_DELETE_SELF` and `IN_IGNORED`, and ends. A directory is known by its path.
- Past 16,384 events in a queue, or 65,536 in all, the queue overflows, as on Linux.

**Cost.** The graft reads the changed directories that are watched, or lead to a watch. Each start of its fork fills a queue that has events, as for any unread ones. The check of 89f67628 timed that on a busy machine (XDI-2). With 6,000 new files in a watched directory, a grade took 0.8 to 1.6 s for each queue, and 14 s at the bound of 65,536 events, where 8c5bf625 took 0.05 to 0.26 s.
A queue that overflows keeps its events all the same, as some watchers ignore an overflow.

**What is left.** The grader may begin before a watcher has dealt with its events, as after any write.

**Test.** `TestWatchersHearOfGraftedFiles`. Without the fix, six of its cases heard nothing, and three were refused.
