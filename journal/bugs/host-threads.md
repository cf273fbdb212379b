# Neighbours used up the host's threads, and a bystander's failure was scored

**Ids:** HO-9. **Found by** the review of 20b9ba7.

**How it showed.** Two neighbours held 1,000 threads each on a host with `--processes 2000`. A bystander's `fork` gave `EAGAIN`, and its exit code of 1 was scored.

**Cause.** The limit on all sandboxes' threads is a hard one, and nothing looked at whom it had refused.

**Fix.** The kernel fails the call at once, so it cannot be hidden, and is reported (`sandbox/threads.go`). If a sandbox is refused a fork while its host is near its limit, and it is neither near its own nor has half of the host's, its running commands are interrupted, or else its next.
The count is read as each command ends, and ten times a second while the host is near its limit.

**Test.** `TestAForkThatTheHostsLimitRefusesInterrupts`, which failed with the fix switched off. `test_neighbours_threads_do_not_fail_a_fork` was the expected failure.
Expected to fail, under `make known`: `test_a_bystanders_fork_succeeds_beside_neighbours_threads` in [test_machine_settings.py](../../sdk/python/tests/bugs/test_machine_settings.py).

**Cost.** Three small reads as a command ends. Nothing is parked to make room, so the fork still fails. On cgroup v2 from Linux 6.11 the kernel does not say whose fork it refused, so every sandbox that has run meanwhile is interrupted; that path has not been run.
On a host that is three quarters full, a program that meets its own limit and lets its threads go within a tenth of a second earns the excuse.

**Attempts to break it.** An independent review read it, and ran nothing against it.
