# Through E2B, a fork of a paused sandbox had it destroyed later

**Ids:** UK-9. An independent check found it.

**How it showed.** A parent was paused to keep it, and forked at each step. Five minutes after the first fork it was gone.

**Cause.** `fork` and `create_snapshot` took an ordinary snapshot, which resumes a sandbox, and so starts its timeout again.

**Fix.** Of a paused sandbox they take the last saved state, as `forkyard fork` does. They still wait out a hold.

**Test.** `test_copies_of_a_paused_sandbox_leave_it_paused`, which failed without the fix.

**Cost.** None known.

**Attempts to break it.** An independent check forked and snapshotted sandboxes that were paused at once, after work, after a snapshot, by their timeout, and before a change of their network. Each parent stayed paused, and the copies had the same files, processes, variables, metadata and network as at 4cffd5c. Holds and faults during the copy were not tried.
