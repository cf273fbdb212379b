# An upgrade cost every sandbox its processes

**Ids:** TO-3. It is fixed. An independent check found it.

**How it showed.** After the rolling upgrade of [operations.md](../../docs/operations.md) from 20b9ba7, every sandbox with a process was `Incompatible`, and `make upgrade` failed.
While old and new hosts were mixed, 3 of 8 forks of an old snapshot were `Incompatible`, though an old host was idle. A save of 368b1f00 was accepted, and its programs crashed.

**Cause.** Fixes changed the format of process state, and `process/decode.go` refused another version. It did so only after the host had claimed the sandbox: the version was in neither a snapshot's `Needs` nor a host's `Class`.
The stubs' bytes had no version at all.

**Fix.** [A level for the cluster](../cluster-level.md), and [a conversion or a refusal for each earlier build](../earlier-saves.md).

**Test.** `test/upgrade`. `test_processes_survive_an_upgrade` and `test_a_fork_goes_to_a_host_that_can_read_its_snapshot`, in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py), were expected to fail, and now pass.

**A changed test.** Placement could keep all 16 forks of `test_a_fork_goes_to_a_host_that_can_read_its_snapshot` on the old host, so that it passed. It now adds one that prefers the new host. An independent review read it: it only adds.
