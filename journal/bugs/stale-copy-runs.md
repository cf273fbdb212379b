# A stale copy runs when its host wakes

**Ids:** CHK-7, KN-41. It is open. **Found by** the review of 20b9ba7.

**How it shows.** A stale copy runs for a moment when its frozen host wakes, in 10 of 16 watched cases. None answered or saved.

**Cause.** At the thaw, sandboxes are scheduled before the warden that would stop them.

**Test.** Expected to fail:
- `test_a_stale_copy_does_not_run_when_its_host_wakes` in [sdk/python/tests/bugs/test_roles.py](../../sdk/python/tests/bugs/test_roles.py), run by `make known`; it depends on timing

**Fix.** No whole one is possible without the kernel's help: whatever stops the copy must be scheduled first ([stale-copies.md](../stale-copies.md)). That entry's second try, a real-time thread
spinning on each core, was weighed again and not built. As goroutines those threads could spin on the runtime's locks above the ordinary threads that hold them, and so keep the warden from
freezing at all. Threads outside the runtime need cgo or assembly in the one process that must not fail. And it would still leave 6 wakings in 30.

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.

**Its ending: incurable.** Only the scheduler runs before a woken program, and user space can put no deadline there. A microVM has the same moment. The promise is about effects: the copy cannot answer, save or send. The test keeps its mark.
