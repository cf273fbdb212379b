# Through E2B, a fork after a loss went back in silence

**Status.** Fixed: [a lost sandbox is gone for good](../e2b-refusals.md). What follows is how it stood before.

**Ids:** TK-13. An independent check found it.

**How it showed.** The parent's host died, and a supervisor resumed it. `fork()` and `create_snapshot()` of the old `Sandbox` object then gave children of the earlier state, with no error.

**Cause.** Those calls carry the API key and no token, and so no generation.

**Fix.** The record keeps the generation of the last `connect`, and they are refused while the sandbox has another.

**Test.** `test_state_never_goes_back_unnoticed`, which failed without the fix.

**Cost.** A new field in the record, in `Sandbox` and in `UpdateRequest`. Once anybody has connected, the old object can fork too: nothing in its request tells it from the new one.

**Still open.** That fork. `test_e2b_does_not_fork_an_earlier_state_once_another_has_connected` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py) is expected to fail, under `make known`.
The two objects send the same bytes, so the only cure is to refuse both, and then no sandbox that has had a loss or a rollback could be forked through E2B.

**Attempts to break it.** An independent check reran the first script, whose fork is now refused. So was one after a rollback, until a `connect`. Forks after a pause, a hold and a park, and of a child, were allowed. Nothing broke.
