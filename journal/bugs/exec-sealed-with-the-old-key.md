# Replacing an API key lost Docker's execs

**Id.** OV-4. **Found** by the check of 3375b683.

**How it showed.** Once the old key was deleted, a client that had only used the new one got 404 for its exec.

**Cause.** Ids were sealed with the first key, which is the one that goes.

**Fix.** They are sealed with the caller's.

**Test.** `TestAnExecsIDOutlastsAnotherCallersKey`.
