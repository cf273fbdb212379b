# A job from `start` failed in a stall, and what it left was scored

**Ids.** SD-20. **Found by** the independent check of afa1f0ce.

**How it showed.** The daemon stood still for 4 s. A background command missed its own timeout, wrote `FAILED` and ended. The next read gave that with no error.

**Cause.** A job that had gone was marked only if no command had run meanwhile, as if that command's caller must hear of it. Nobody need wait for a background command.

**Fix.** Only a command that is awaited counts so. A background command that ends in a standstill leaves a mark on its session, which waiting for it clears.

**Cost.** After a standstill of over a second, the next command is `Interrupted` even if the job that ended was unharmed.

**Test.** The case `started` of `TestADaemonThatStoodStillMarksWhatRanMeanwhile` in `internal/sandbox`, which failed without the fix.
