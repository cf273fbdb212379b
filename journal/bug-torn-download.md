# download joins two versions of a file

**Ids:** CL-19. It is open.

**How it shows.** `download` can join two versions of a large file that is replaced meanwhile.

**Cause.** Each piece opens the path again (`_copy.py`).

**Test.** Expected to fail:
- `test_download_does_not_join_two_versions` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
