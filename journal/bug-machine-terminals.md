# Sandboxes can use up the machine's terminals

**Ids:** KN-43. It is open.

**How it shows.** About 24 sandboxes can use up the machine's terminals, and others' terminals and restores then fail.

**Cause.** Each may have 128, and nothing raises `kernel.pty.max`.

**Test.** Expected to fail: `test_the_machine_has_the_terminals_that_its_sandboxes_may_open` in [sdk/python/tests/bugs/test_shared_machine.py](../sdk/python/tests/bugs/test_shared_machine.py), run by `make known`.
It opens none: 64 sandboxes of one host are allowed 8,192 together, where the machine has 3,072 to give.

**Fix.** None has been tried yet.
