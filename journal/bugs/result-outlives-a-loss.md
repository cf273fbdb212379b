# A command that its host had killed could be scored

**Ids:** CI-6. **Found by** repeating the tests of `internal/sandbox`.

**How it showed.** Once, at a load of about 100, `TestSandbox/AHostBelowTheLimitLosesTheSandbox` got an exit code where it should have got `SandboxLost`. 720 repeats did not show it again.

**Cause.** Each result is checked against the sandbox's cgroup and disk before it leaves. But the host also looks for kills by itself, and then ends and frees the sandbox. A result that was checked after that met no evidence, and passed.
That this was so in that run is inferred: the forced case gives the same.

**Fix.** The check also fails for a sandbox that has ended for a failure of any kind (`checkOverrun`).

**Test.** `TestSandbox/ASlowCallerGetsNoResultFromASandboxThatIsLost` got exit code 1 without the fix. The test that showed the bug is unchanged.

**Cost.** A call that had finished just before a loss, and had not yet answered, now reports the loss.

**Attempts to break it.** An independent check had a real host that was too small kill six commands, and raced about 750 more with pauses, snapshots, destroys, rollbacks and a killed init. None was wrongly scored.
Kills at a sandbox's own limit were reported as before. Kills by the machine were not tried. By reading, the log of commands makes no such check; polling it showed no such result in three tries.
