# A service's request that is sent again uses up the program's own timer

**Ids.** SD-12 and SD-13. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** A service resets a request after 6 s, the host sends it again, and `curl -m 9` gives up (SD-12). Or a pause has it sent again, and a `timeout` around later steps fires (SD-13). Both are scored.

**Cause.** Time is counted as lost only for a try that was cut or could not connect. It then stops our deadlines, but is harm only if that very request is given up.

**Why it stays.** No fix has been tried. Every repeat could count as lost time, and make its command *behind*.

**Test.** Expected to fail, in `make known`: `sdk/python/tests/test_services_resent.py`, for SD-13. SD-12 has none: one whose service reset in the midst of its answer was rightly `Interrupted`.
