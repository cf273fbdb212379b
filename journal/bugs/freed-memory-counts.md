# Lazily freed memory still counted

**Ids.** KN-11. **Found** before 20b9ba7, whose review listed it.

**How it showed.** `MADV_FREE` on restored memory freed nothing, so a program within its limit was killed.

**Cause.** The kernel refuses the call on a mapping of a base. We answered it with success and no effect.

**Fix.** The thread makes the call as `MADV_DONTNEED`, which is one thing that the kernel may do with it. A range that also has a file's pages gets `EINVAL`, as on Linux.
At first we made that call through ptrace, which a thread under a debugger does not allow. Now its stub makes it, when the host answers with an error that `madvise` never gives.
Every restored process has that stub; ptrace is left for calls from generated code.

**Test.** `TestMemorySurvivesSteps/lazily_freed`, in which nothing was freed without the fix. `test_memory_that_was_freed_lazily_does_not_count` is no longer expected to fail.
`lazily_freed_under_a_debugger` freed nothing with the first form.

**Cost.** Stubs have changed, so process state is of version 4, and older saves are refused. Memory that is used again at once must be faulted in again. Not timed.

**Attempts to break it.** An independent review freed 160 MiB that was restored or offloaded, and took 150 more under a limit of 256. It held.
Another checked that the stub's form still gives `EINVAL` for files, shared memory and misaligned ranges, and keeps rewritten pages.
