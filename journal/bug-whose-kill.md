# Whose kill it was is guessed

**Ids:** KN-34. It is open.

**How it shows.** A `kill -9` within 10 s of a kill at the memory limit is called `OutOfMemory`, and the reverse.

**Cause.** The kernel counts kills for a group, and does not name their victims.

**Test.** Expected to fail:
- `test_a_programs_own_kill_is_not_called_out_of_memory` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [cgroup-v2.md](cgroup-v2.md), [lost-time.md](lost-time.md).
