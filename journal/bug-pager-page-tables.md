# The pager's page tables have no bound for the host

**Ids:** SEC-14, KN-42. It is open.

**How it shows.** Siblings within their limits can bring a host to its hard limit through page tables, and some are lost.

**Cause.** Each may take an eighth of its limit from the daemon, and nothing bounds the sum.

**Test.** Expected to fail:
- `test_siblings_page_tables_lose_no_sandbox` in [sdk/python/tests/bugs/test_full_host.py](../sdk/python/tests/bugs/test_full_host.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [pager.md](pager.md).
