# A host is very slow before it refuses

**Ids:** HO-8, KN-38. It is open.

**How it shows.** A host with too much work becomes very slow before it refuses any.

**Cause.** `hotSet` (`policy/memory.go`) leaves out all that is offloaded or parked, and a command that waits for a slot does not hold groups back.

**Test.** Expected to fail:
- `TestAHostThatIsFarBehindRefusesGroups` in [internal/host/policy/backlog_test.go](../internal/host/policy/backlog_test.go), run by `make test`
- `test_a_host_that_is_far_behind_refuses_groups` in [sdk/python/tests/bugs/test_full_host.py](../sdk/python/tests/bugs/test_full_host.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [full-host-again.md](full-host-again.md).
