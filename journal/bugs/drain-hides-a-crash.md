# A drain said nothing of its host's death

**Ids:** TO-12, BC-6. An independent check found it.

**How it showed.** A daemon was killed during `forkyard drain`. The drain printed "Paused 0 sandboxes" and exited with 0, although all were lost.

**Cause.** The gateway ended the call without naming them, and the client's next try drained the host's new incarnation, which was empty.

**Fix.** The gateway names every sandbox that it has found before it begins (`Progress.found`). The client looks up those that its last try has not reported, and fails for the lost ones.

**Test.** `TestADrainNamesWhatItsHostsDeathHasLost` in [drain_test.go](../../test/bugs/drain_test.go), which kills both, and failed without either fix.

**Cost.** A field in `Progress`, and one read for each such sandbox.

**Attempts to break it.** An independent check reran the first script, which passes. A drain was also right when its gateway was killed, its host was told to stop, or a sandbox was destroyed meanwhile. If the host does not come back, the drain fails but names no sandbox.
**One broke it (BC-6):** with the gateway and the daemon killed together, the drain reported success and named none of three that were lost. The client then learnt them from a try's outcomes; `Progress.found` has fixed that.
