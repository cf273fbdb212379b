# Sandboxes that cannot be captured freeze their host

**Ids:** HO-6, KN-5. **Found by** the review of 20b9ba7.

**How it showed.** Sandboxes that cannot be captured, and together fill a host, freeze it for good. No timeout fires.

**Cause.** Above 96% the guard lets nobody run (`sandbox/ceiling.go`), and deadlines stop. A failed park is only tried again, and nobody who waits is moved.

**Fix.** The policy learns which sandboxes refuse to be parked (`policy/frozen.go`). Once memory has been spent for 10 s beside one, a host that is frozen moves
sandboxes with a waiting call to storage, and so to other hosts; one that still runs lets them wake. After 25 s frozen it tries once more to pause the largest that refuses. If that fails it
kills its processes and saves its files. That is `OutOfMemory` if the sandbox's own growth spent the memory, and otherwise `SandboxLost`. A command that stood still while a neighbour refused to be parked is `Interrupted`, whatever it had grown by.
No pause ever ends a sandbox, and no fault of the disk or the store leads to that.

**Test.** `TestAFrozenHostMovesOthersAndThenEndsTheLargest` and `TestAHostThatIsFullButRunsEndsNobodyAndWakesOthers` in [internal/host/policy/frozen_test.go](../../internal/host/policy/frozen_test.go).
On a real host, `test_debuggers_that_fill_a_host_do_not_freeze_it` and `test_commands_that_cannot_be_captured_and_fill_a_host_still_end` in `make known`, which failed without the fix.
`test_waiting_for_neighbours_that_refuse_to_be_parked_is_not_scored` is there too. It depends on timing: without the rule for neighbours its scene was scored in one run of three.

**Cost.** A sandbox can lose its processes, explicitly, where the host used to stand still until somebody destroyed one.

**Attempts to break it.** No independent check has tried yet.
