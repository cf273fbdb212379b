# verifiers scored a program that we had interrupted

**Ids:** TK-11. An independent tester found it.

**How it showed.** With etcd away for 12 s, a passing test under `timeout 12` gave `run_program` the exit code 124, and no error.

**Cause.** verifiers takes any exception for a dropped stream, and then reads the exit code from a file.

**Fix.** A fault ends a sandbox of verifiers', [as it does one of Harbor's](bug-harbor-through-e2b.md). It is known by its metadata, `runtime=verifiers`.

**Test.** `test_a_fault_sticks_to_a_rollout_of_verifiers`, which failed without the fix.

**Cost.** Such a rollout loses its sandbox at its first fault.
