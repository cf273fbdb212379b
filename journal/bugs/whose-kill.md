# Whose kill it was is guessed

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids:** KN-34. It is open. **Found** before 20b9ba7, whose review listed it.

**How it shows.** A `kill -9` within 10 s of a kill at the memory limit is called `OutOfMemory`. A kill at a sandbox's own limit within 10 s of an overrun of its host is called a loss.
A kill by the machine within 10 s of the sandbox's own overrun is taken for its own; a test of that would have to run its machine out of memory.

**Cause.** The kernel counts kills for a group, and does not name their victims.

**Test.** Expected to fail:
- `test_a_programs_own_kill_is_not_called_out_of_memory` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`; it depends on timing
- `TestAKillAtItsOwnLimitIsNoLossJustAfterTheHostsOverrun` in [whose_kill_test.go](../../internal/sandbox/whose_kill_test.go), run by `make known`

**Fix.** None was built. The kernel's log could name the victim, so that a command whose first process had killed itself would not be called `OutOfMemory`. But `timeout` does just that when its child
has been killed: it ends with signal 9 of its own, as we checked. To the kernel that is the same as this test's script, and such a command is rightly `OutOfMemory`. Either verdict is scored.
For a kill by the machine within 10 s of the sandbox's own overrun, the log would help, and that was not tried. Earlier work is in [cgroup-v2.md](../cgroup-v2.md), [lost-time.md](../lost-time.md).

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.
