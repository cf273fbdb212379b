# Children expire before their fork is answered

**Ids:** CHK-9. It is open.

**How it shows.** A fork that waits out an outage ends as `NotFound` if its children's time to live has run meanwhile.

**Cause.** Inferred: a child's life counts from its record, and not from its start.

**Test.** Expected to fail:
- `test_children_do_not_expire_before_their_fork_is_answered` in [sdk/python/tests/bugs/test_bad_store.py](../sdk/python/tests/bugs/test_bad_store.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
