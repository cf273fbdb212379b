# A stall of etcd or a pause used up a trial's time

**Ids.** CZ-1, CZ-2, CZ-3. **Found** by the check of 3375b683.

**How it showed.** Inspect and Harbor scored 0, and E2B raised `TimeoutException`, for work that would have been in time.

**Cause.** The providers read the sandbox's record after each command, and timed an ENTRYPOINT by the trainer's clock. E2B's layer read the record before it started a command's deadline.

**Fix.** The providers count that wait as lost time, and so that of a change of network. A sandbox can make its own snapshot slow, so all of a snapshot's time counts as a wait for cores does: from a tenth of the trial's time on. The head start and health checks count only their own sleeps and commands. E2B's deadline starts when the request arrives.

**Cost.** Commands of a task with no limits still wait for etcd, which a field in `Exit` would cure. An agent whose checkpoints take a tenth of its time is not scored for a timeout.

**The first fix** timed reads of etcd beside each snapshot, so that an agent could earn nothing. It missed a store that is slow and gives no error, and is now deleted.
`test_a_snapshots_wait_for_the_store_is_lost_time` failed with it.

**Test.** Those that name the ids, in `bugs/test_connectors_in_stalls.py`.
