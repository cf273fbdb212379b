# An upgrade costs every sandbox its processes

**Ids:** TO-3. It is open. An independent tester found it.

**How it shows.** After the rolling upgrade of [operations.md](../docs/operations.md) from 20b9ba7, every sandbox with a process is `Incompatible`, and `make upgrade` fails. `or_files_only` gives its files, and the old binary gives all.
While old and new hosts are mixed, 3 of 8 forks of an old snapshot were `Incompatible`, though an old host was idle.

**Cause.** Fixes have changed the format of process state, and `process/decode.go` refuses another version by name. It does so only after the host has claimed the sandbox: the version is in neither a snapshot's `Needs` nor a host's `Class`.

**Test.** Expected to fail, in [test_operations.py](../sdk/python/tests/bugs/test_operations.py), under `make known`: `test_processes_survive_an_upgrade` and `test_a_fork_goes_to_a_host_that_can_read_its_snapshot`. They build 20b9ba7 from the repository's history.

**Fix.** None was built; operations.md now says what happens. Placement by version would not help this upgrade, as old hosts advertise none and old records name none.

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.

**A changed test.** Placement could keep all 16 forks of `test_a_fork_goes_to_a_host_that_can_read_its_snapshot` on the old host, so that it passed. It now adds one that prefers the new host. Somebody who did not write that read it: it only adds.
