# Lazily freed memory still counted

**Ids.** KN-11

**How it showed.** `MADV_FREE` on restored memory freed nothing, so a program within its limit was killed.

**Cause.** The kernel refuses the call on a mapping of a base. We answered it with success and no effect.

**Fix.** The thread makes the call as `MADV_DONTNEED`, which is one thing that the kernel may do with it. A range that also has a file's pages gets `EINVAL`, as on Linux.
A thread under a debugger cannot be made to, so its call still frees nothing.

**Test.** `TestMemorySurvivesSteps/lazily_freed`, in which nothing was freed without the fix. `test_memory_that_was_freed_lazily_does_not_count` is no longer expected to fail.
For what is still open, `test_a_traced_process_can_free_memory_lazily` in [test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py) is expected to fail, in `make known`.

**Cost.** Each such call stops its own thread through ptrace for a moment, and memory that is used again at once must be faulted in again. Not timed.

**Attempts to break it.** A reviewer who did not write the fix freed 160 MiB that was restored or offloaded, and took 150 more under a limit of 256. It held.
