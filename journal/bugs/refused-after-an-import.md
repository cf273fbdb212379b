# The create that followed an import was refused for disk that was free

**Ids:** none; found while testing other fixes.

**How it showed.** `TestWaitingForRoom` failed now and then at its first create: "the host's disk is short: 1978 MiB are not spoken for".

**Cause.** Admission went by a measurement of up to half a second before, when the import's scratch was still on the disk. That is inferred from the figures and from the fix's effect.

**Fix.** An import has the disk measured again before it answers.

**Test.** `TestWaitingForRoom` (test/e2e), unchanged. On four overloaded cores it failed 2 times of 5 without the fix, and none of 18 with it. No test forces the timing.

**Cost.** One measurement for each import.

**Attempts to break it.** No independent check has tried.
