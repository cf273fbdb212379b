# SWE-ReX gets a fault or a default limit as the agent's own failure

**Ids.** CLI-2. **Found by** the check of 8c5bf625.

**How it showed.** Through `docker-proxy`, a stall of the host's file server became SWE-ReX's `CommandTimeoutError`, and a kill at the default limit on memory became exit code 137.

**Cause.** All of SWE-ReX's commands travel over a published port, and a connection to a port carries no verdict. Only a command's end does, and SWE-ReX never reads one.

**Fix.** `docker-proxy` and E2B's ports ask for `PortChecks`. Before the host passes on any of the program's bytes, or their end, it looks for a fault since the request began, for a harmed job,
and for a container also for a default limit. Any of them fails every open connection, or else the next one. The flag on harmed jobs stays for the next command. `forward` asks for no checks, and a pause is no fault.

The end of an idle connection does not count as telling anybody, as a client's pool drops it quietly (VCL-3, found by the check of 36cb4229).

**Other ways.** The proxy could ask for the sandbox's state before each answer, which costs a round trip and leaves a gap. An account of lost time for each connection, as a command has,
would have made an idle connection count as a running command.

**Cost.** With default limits, the host reads two counters and the disk's use for each 32 KiB of an answer. What has been reported is not saved, so after a pause a container may hear of the same limit once more.
A host of 0.3.0 ignores the checks.

**Test.** `test_a_kill_at_a_default_limit_reaches_a_published_port` and the two after it.
