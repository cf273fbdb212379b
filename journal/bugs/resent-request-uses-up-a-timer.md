# A service's request that is sent again uses up the program's own timer

**Ids.** SD-12, and SD-13, which is partly open. **Found by** the independent check of afa1f0ce.

**How it showed.** A service resets a request after 6 s, the host sends it again, and `curl -m 9` gives up (SD-12). Or a pause has it sent again, and a `timeout` around later steps fires (SD-13). Both were scored.

**Cause.** Time was counted as lost only for a try that was cut or could not connect. It then stops our deadlines, but was harm only if that very request was given up.

**Fix.** A request's first break is lost time, if the try had lasted over a second. A second break takes the excuse back. A command that has yet to make up for such time, and ends with the exit code of `timeout` or of an alarm, is interrupted.

**Wrong guesses.** The first form counted every repeat, so a malformed request that a service hangs up on stopped all deadlines (EA-1). One that does so slowly still stops them for its first try. And the time was never made up for (EA-2).

**Still open.** A timer that shows in any other way. Making the command *behind* would find it, but would interrupt every agent that ticks at each pause or fork, which services exist to hide.

**Test.** `TestGivingUpARequestThatWasSentAgainIsHarm`, and `test_services_resent.py`, whose second row is expected to fail.
