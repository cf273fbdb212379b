# Discards starve a page fault

**Ids:** MEM-11. It is open.

**How it shows.** Threads that keep discarding offloaded memory can starve another thread's page fault.

**Cause.** The kernel takes no page while an event waits. `resolve` (`pager/fault.go`) then drops what it has read, and reading the event lets its thread send the next.

**Test.** Expected to fail:
- `TestDiscardsDoNotStarveAFault` in [internal/sandbox/process/rare_memory_test.go](../internal/sandbox/process/rare_memory_test.go), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
