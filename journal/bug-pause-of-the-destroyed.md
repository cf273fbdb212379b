# A pause by label fails for the destroyed

**Ids:** KN-23. It is open.

**How it shows.** A pause by label raises `NotFound` if one of its sandboxes is destroyed meanwhile.

**Cause.** Only a destroy takes a sandbox that is gone for done (`gateway/batch.go`).

**Test.** Expected to fail:
- `test_a_pause_by_label_passes_over_the_destroyed` in [sdk/python/tests/bugs/test_pauses.py](../sdk/python/tests/bugs/test_pauses.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
