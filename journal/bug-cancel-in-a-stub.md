# Under musl, a cancellation can be lost

**Ids:** MEM-12. It is open.

**How it shows.** Under musl, a `pthread_cancel` that arrives while its thread is in one of our stubs is lost.

**Cause.** musl's handler acts only if the thread is between `__cp_begin` and `__cp_end`, and that call's stub is outside the range.

**Test.** Expected to fail:
- `TestAThreadInAStubCanBeCancelled` in [internal/sandbox/process/rare_memory_test.go](../internal/sandbox/process/rare_memory_test.go), run by `make known`

**Fix.** None has been tried yet.
