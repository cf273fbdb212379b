# A service's request that is sent again uses up the program's own timer

**Ids.** SD-12, and SD-13, which is partly open. **Found by** the independent check of afa1f0ce.

**How it showed.** A service resets a request after 6 s, the host sends it again, and `curl -m 9` gives up (SD-12). Or a pause has it sent again, and a `timeout` around later steps fires (SD-13). Both were scored.

**Cause.** Time was counted as lost only for a try that was cut or could not connect. It then stops our deadlines, but was harm only if that very request was given up.

**Fix.** Every repeat is lost time. A command that has lost over a second so, and ends with the exit code of `timeout` or of an alarm, is interrupted.

**Still open.** A timer that shows in any other way. Making the command *behind* would find it, but would interrupt every agent that ticks at each pause or fork, which services exist to hide.

**Test.** `TestGivingUpARequestThatWasSentAgainIsHarm`, and `test_services_resent.py`, whose second row is expected to fail.
