# Generated code sees other inode numbers

**Status.** No cure. From level 2 on such code disagrees with the C library even without a fork: [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids:** KN-32. It is open. **Found by** our own tests; the review of 20b9ba7 listed it.

**How it shows.** Generated or self-unpacking code that calls `stat` sees a file's device and inode numbers change at a fork, with no warning. Mapping over our page of
stubs crashes.

**Cause.** Only ELF files are searched for call sites.

**Test.** Expected to fail:
- `test_generated_code_sees_the_same_inode_number` in [sdk/python/tests/bugs/test_files.py](../../sdk/python/tests/bugs/test_files.py), run by `make test`
- `test_a_program_can_map_over_addresses_that_it_has_not_used` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py), run by `make known`

**Why it stays.** A capture cannot redirect code that is generated after it, and a jump in code that its program moves, copies or rewrites would crash that program. So the call would have to be caught
as it is made. Both ways of doing that were measured ([stubs.md](../stubs.md)): ptrace takes 101 us for each `stat` and shuts debuggers out, and seccomp failed 149 calls with `EINTR` in half a second of signals.
The page of stubs is an ordinary mapping, and `MAP_FIXED` replaces any such; sealed with `mseal`, it would fail that `mmap` instead. Earlier work is in [stubs.md](../stubs.md).

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
