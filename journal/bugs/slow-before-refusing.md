# A host is very slow before it refuses

**Ids:** HO-8, KN-38. **Found by** the review of 20b9ba7.

**How it showed.** A host with too much work becomes very slow before it refuses any.

**Cause.** `hotSet` (`policy/memory.go`) leaves out all that is offloaded or parked, and a command that waits for a slot does not hold groups back.

**Fix.** Once a command or a wake has waited for 4 s, and for 5 s after that, new groups queue or are refused, with the reason `backlog`. Branches of running rollouts and resumes still go ahead.

**Test.** `TestAHostThatIsFarBehindRefusesGroups` in [internal/host/policy/backlog_test.go](../../internal/host/policy/backlog_test.go), which failed without the fix, and
`test_a_host_that_is_far_behind_refuses_groups` in `make known`.

**Cost.** A full host refuses sooner. Sandboxes that were admitted while idle, and are then all called, still queue for as long as that takes.
The overfull host of test/e2e has not been run again with 144 sandboxes, for want of disk.

**Attempts to break it.** An independent review tried the policy's simulation with 8, 100, 150 and 1,000 sandboxes and a group of one. It held: only the host with 8
admitted it. No real host was overloaded.
