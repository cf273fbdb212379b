# Some futex calls gave EFAULT

**Status.** Offloaded memory is fixed from level 2 on. Inline assembly has no cure: [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids.** KN-22. Part of it is open. **Found** before 20b9ba7, whose review listed it.

**How it showed.** The private forms of `FUTEX_WAKE_OP` and of the priority futexes gave `EFAULT` on restored memory that the program had not touched.

**Cause.** The kernel's fault for them cannot wait for the pager.

**Fix.** Such calls are made by hand through `syscall()`, which has a stub. For those operations the stub first makes a shared `FUTEX_WAKE` on the word, which does wait, and wakes nobody.

**Still open.** Inline assembly has no stub, nor has a process that was offloaded and never captured. Stubs for every `futex` would change hundreds of places in each C library, and
having the filter report those calls would let them fail with `EINTR`.
An offload could give stubs, but would then search all code while the host is short of memory, for a call that no program is known to make on a word that it has not just touched. `test_futex_wake_op_works_from_inline_assembly` shows it, under `make known`.

**Test.** `TestMemorySurvivesSteps/futex_words`, which got `EFAULT` without the fix.
Expected to fail, under `make known`: `test_futex_wake_op_works_on_offloaded_memory` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).

**Cost.** One more system call for each such operation through `syscall()`.

**Attempts to break it.** An independent review tried `WAKE_OP` on untouched, bad and misaligned words. Each gave Linux's answer.

**Also expected to fail,** under `make known`: `test_a_priority_futex_works_on_offloaded_memory` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
