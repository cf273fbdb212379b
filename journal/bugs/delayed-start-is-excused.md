# A sandbox can earn an excuse by delaying the start of its own command

**Ids:** UK-10, ZK-3. An independent check found it. It is open.

**Status.** Both are fixed: see the last section.

**How it shows.** A background process holds a lease on `bash` for 1.5 s. The next command's timeout is then called ours, by E2B's layer and by our Harbor provider, and is not scored.

**Cause.** Both count the whole wait for `Started` as lost time, and nothing tells them how much of it the sandbox's own `exec` took.

**Fix.** None has been tried. The host would have to report that time, less its own faults in it. A mistake there would score our faults, which is the worse error.

**Test.** `test_a_sandbox_earns_no_excuse_by_delaying_its_commands_start` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py) is expected to fail, under `make known`.

**A download too (ZK-3).** A job holds a lease on a file for 3 s while our Harbor provider downloads it. The trial's later timeout then has no reward, where without the lease it has 0.
By reading, the open gives `EAGAIN`, `sandbox/errors.go` takes that for the cluster's, and the client counts its retries as a delay. No fix has been tried.
`test_a_sandbox_earns_no_excuse_by_delaying_a_download` in [test_rewards.py](../../sdk/python/tests/frameworks/test_rewards.py) is expected to fail, under `make known`.

## The fix
A mistake here must not score our faults, so only what is seen to be the sandbox's doing is taken off. While a start takes over 50 ms, the host looks at the child that has yet to `exec`. The time in which
that is stopped, or waits for a lease or a FIFO, is reported as `own` in `Started`, and E2B's layer and the Python SDK leave it out.
A file call that meets a lease is still `Unavailable`, and is repeated, but its failure says `own`, and the SDK does not count the wait.
