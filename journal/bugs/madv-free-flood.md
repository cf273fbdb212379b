# One sandbox's MADV_FREE stopped its neighbours

**Ids.** SEC-5. **Found by** the review of 20b9ba7.

**How it showed.** One sandbox's flood of `MADV_FREE` stopped every sandbox of its host, and their timeouts were scored.

**Cause.** All jails share one seccomp listener with four receivers, and a receiver answered that call itself, with an `ioctl` for each mapping in the range.

**Fix.** A sandbox with no bases has the call go ahead at once. In any other it is planned in the sandbox's own turn, one at a time, away from the receivers.

**Test.** `TestCallsOfOneSandboxHoldUpNoOther`. Without the fix about 300 of the flood's calls went before each of the neighbour's. `test_a_neighbours_madv_free_stops_nobody` is no longer expected to fail.

**Cost.** A goroutine for each such call in a restored sandbox. A flood can still keep one core of the daemon busy.

**Attempts to break it.** An independent review ran two restored sandboxes, each with 200 threads and 30,000 mappings, that repeated `MADV_FREE`, `MADV_WIPEONFORK`, `mremap`, or `sysinfo` and `sched_getaffinity`. A neighbour's three commands, which make such calls, took 1 s at most together.
The flood's own pause can fail with the wrong error, which is [CHK-18](flood-earns-unavailable.md).
