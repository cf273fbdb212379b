# A page that is gone fails every capture

**Ids:** MEM-9. It is open.

**How it shows.** Every save fails with `EIO` once a privately mapped file has been cut short, or the kernel has reclaimed lazily freed memory that had been offloaded.

**Cause.** Truncation leaves the tracker's markers, which `scan` (`process/tracker.go`) takes for swapped pages. In the second case the pager's table still says
`resident`, and `/proc/PID/mem` cannot wait for the pager.

**Test.** Expected to fail:
- `TestAMappingOfATruncatedFileIsCaptured` in [internal/sandbox/process/rare_memory_test.go](../internal/sandbox/process/rare_memory_test.go), run by `make known`
- `TestAReclaimedPageIsCaptured` in [internal/sandbox/process/rare_memory_test.go](../internal/sandbox/process/rare_memory_test.go), run by `make known`

**Fix.** None has been tried yet.
