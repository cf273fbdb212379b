# Through E2B, a sandbox that died at its own memory limit was excused

**Status.** Fixed. The guess below was wrong: the record had the reason, but the gateway looked at its dead host first. What follows is how it stood before.

**Ids:** XK-1, ZK-4. An independent check found it. **A part of it is open.** It came with the fixes for [a separate verifier](separate-verifier-through-e2b.md) and [a lost sample](lost-sample-through-e2b.md).

**How it showed.** An agent filled shared memory until its init died. After `is_running`, or a call to a gateway that had not served it, its trial got no sandbox for its verifier, and so no reward in place of 0.

**Cause.** Both read the record, which says only that the sandbox is lost, and took that for a fault.

**Fix.** They also make a call to it, which says `OutOfMemory`. Then `is_running` is false, and any other call gets that error from every gateway.

**Test.** `test_a_death_at_a_trials_own_memory_limit_is_no_fault`, which failed without the fix. The check's case with Harbor and two gateways now gives 0.
The test raises init's OOM score: left to itself under load, the kernel once took over three minutes to choose init.

**Cost.** One more read of etcd for such a request to a lost sandbox, and up to two seconds while a dead host is not yet fenced. If that call gets no answer in time, the death still counts as a fault.

**Attempts to break it.** An independent check killed a host under trials that had had no such death, had lost a child at the limit, or had died of it and been resumed, and each was still a fault. A death at the limit alone was none. It becomes one if its host's daemon is killed before the trial's last call (ZK-4).

**ZK-4 is open.** After that kill, any call says `SandboxLost` in place of `OutOfMemory`. It seems that only the daemon knows the reason, and the record does not. No fix has been tried.
`test_a_death_at_its_own_memory_limit_is_remembered_when_its_host_dies` in [test_e2b.py](../../sdk/python/tests/test_e2b.py) is expected to fail, under `make known`.
