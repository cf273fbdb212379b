# Making paged memory plain needs the area twice

**Ids.** UC-5. It is fixed. **Found by** an independent check.

**How it showed.** After a fork, a park or an offload, `MADV_WIPEONFORK` on 190 MiB had its program killed as `OutOfMemory`, under a limit of 256. By reading, an `mremap` that needs such a conversion does the same.

**Cause.** `process/convert.go` builds a whole copy aside, which is charged to the sandbox, and then moves it over the original.

**Fix.** The original is discarded behind the copy, 8 MiB at a time. If a later step fails, the pages go back in the same way; if that fails too, the sandbox ends as lost.
Two other ways were not built. Pieces that are moved one at a time do not merge, so the area would no longer be one mapping, which `mremap` needs. Raising the allowance meanwhile would let the sandbox's other processes, which run on, use it.

**Test.** `test_wipe_on_fork_needs_no_more_memory_after_a_fork` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py) had failed, and passes.
`TestMemorySurvivesSteps/failed_wipe_keeps_the_bytes` makes the last step fail at the limit on mappings, and fails if the pages are not put back.
