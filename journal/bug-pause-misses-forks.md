# A pause by label misses forks made during it

**Ids:** CL-10. It is open.

**How it shows.** A pause by label succeeds while sandboxes that were forked during it run on, unsaved.

**Cause.** `labelled` (`gateway/batch.go`) lists once, at the start. A hold does not stop forks.

**Test.** Expected to fail:
- `test_a_pause_by_label_includes_forks_made_during_it` in [sdk/python/tests/bugs/test_pauses.py](../sdk/python/tests/bugs/test_pauses.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
