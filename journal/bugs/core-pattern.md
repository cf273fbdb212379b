# A core_pattern helper ran on a sandbox's bytes

**Status.** A helper that is named after a host has started is now kept from every sandbox that starts, wakes or resumes from then on: the host replaces its zygote and its pooled jails. One that is running keeps its filter, which nothing can change from outside. While the pattern names a socket, the host takes no sandboxes. Those that it has already are what is left of KN-46; only root on the host can bring that about.

**Ids:** KN-46. Part of it is open. **Found** before 20b9ba7, whose review listed it.

**How it showed.** If the host's `core_pattern` named a helper, a sandbox could have it run as root on bytes of its choice.

**Cause.** A sandbox could lower the `RLIMIT_CORE` of 1 that keeps the kernel from starting the helper.

**Fix.** On such a host the filter answers a change of that limit with success, and nothing changes. A `prlimit` that also asks for the old value gets `EPERM`. A restore goes through the same filter.

**Still open.** The setting belongs to no namespace. For a socket the kernel looks at no limit, and only at whether the process is dumpable, which every `exec` makes it again; so nothing in a jail can stop it.
So the host refuses work (`test_a_socket_that_takes_cores_is_kept_from_sandboxes`). A helper that is named after the host has started could be stopped only by locking the limit on every host, which would take core files from all sandboxes.

**Test.** `test_a_sandbox_keeps_the_limit_that_stops_a_core_helper`, which was an expected failure until the fix, and `TestTheMachinesSettingsAreSafeFromAJail`. Neither runs a helper: the setting is the whole machine's.
Expected to fail, under `make known`: a test in [test_machine_settings.py](../../sdk/python/tests/bugs/test_machine_settings.py). It too shows the host a pattern that the kernel never sees, and looks at the limit.

**Cost.** On such a host a program reads 1 after it has set 0. The pattern is read when the host starts. One that names a socket (Linux 6.16) obeys no limit, so this does not help there.

**Attempts to break it.** An independent review tried `setrlimit` and `prlimit` with high bits set in the resource and the pid, and with the caller's own pid. All held.
