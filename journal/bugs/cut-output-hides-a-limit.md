# A cut output's hint replaced that of a limit

**Status.** Fixed.

**Ids.** CI-13. **Found by** the check of 3375b683, by reading.

**How it showed.** A command that filled its disk and left a filter running had no hint of the disk. Docker's layer and the providers go by that hint.

**Cause.** One hint overwrote the other.

**Fix.** The hint has both sentences.

**Test.** `TestSandbox/CutOutputHidesNoLimit`.
