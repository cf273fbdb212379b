# A core_pattern helper runs on a sandbox's bytes

**Ids:** KN-46. It is open.

**How it shows.** If the host's `core_pattern` names a helper, a sandbox can have it run as root on bytes of its choice.

**Cause.** A sandbox may lower the `RLIMIT_CORE` that keeps the kernel from starting the helper.

**Test.** None. It would change a setting of the whole machine.

**Fix.** None has been tried yet.
