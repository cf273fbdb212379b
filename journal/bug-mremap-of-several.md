# An mremap of several mappings moves some

**Ids:** MEM-13. It is open.

**How it shows.** After a snapshot, an `mremap` of several mappings of a file moves some and then fails (Linux 6.17 and later).

**Cause.** The kernel gives `EFAULT` at the first mapping that the tracker has registered. `planRemap` (`process/convert.go`) joins only anonymous ones.

**Test.** Expected to fail:
- `TestSeveralMappingsMoveOrNone` in [internal/sandbox/process/rare_memory_test.go](../internal/sandbox/process/rare_memory_test.go), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
