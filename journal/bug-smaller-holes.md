# Smaller ways to hurt a neighbour

**Ids:** KN-45. It is open.

**How it shows.** Smaller ways to hurt others: ids above 65,535 and, on cgroup v1, TCP buffers are shared; greedy captures, hostile ELF files and fork bombs slow a host;
anonymous requests can shut off signed URLs.

**Cause.** Each is a resource that is shared, or bounded only in part. [docs/security.md](../docs/security.md#not-defended) lists them.

**Test.** Expected to fail:
- `test_sandboxes_share_no_count_of_a_high_user_id` in [sdk/python/tests/bugs/test_full_host.py](../sdk/python/tests/bugs/test_full_host.py), run by `make known`

Only the first has a test.

**Fix.** None has been tried since it was listed. Earlier work is in [hogs.md](hogs.md).
