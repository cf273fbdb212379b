# A sandbox can have its own doing called a fault

**Ids:** SEC-13, KN-7. All its parts are fixed. [CHK-18](bug-flood-earns-unavailable.md), of the same kind, is open.

Each part has a file with its cause, fix, test and cost, and who tried to break it:
- [A pipeline that waits in `splice`](bug-pipeline-in-splice.md) could not be paused, and got `Unavailable`.
- [What a sandbox did with its own memory](bug-earned-memory-faults.md) was called `SandboxLost` or `Unavailable`.

Earlier work is in [earned-excuses.md](earned-excuses.md).
