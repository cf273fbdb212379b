# A stall of etcd or a pause used up a trial's time

**Ids.** CZ-1, CZ-2, CZ-3. **Found** by the check of 3375b683.

**How it showed.** Inspect and Harbor scored 0, and E2B raised `TimeoutException`, for work that would have been in time.

**Cause.** The providers read the sandbox's record after each command, and timed an ENTRYPOINT by the trainer's clock. E2B's layer read the record before it started a command's deadline.

**Fix.** The providers count that wait as lost time. The head start and health checks count only their own sleeps and commands. E2B's deadline starts when the request arrives.

**Cost.** CZ-1 is partly open. Commands still wait for etcd, which a field in `Exit` would cure, and other calls that need etcd are not counted.

**Test.** Those that name the ids, in `bugs/test_connectors_in_stalls.py`.
