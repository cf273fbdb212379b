# The limiter killed a program for the pages that we had taken

**Ids.** None. It is of the kind of MEM-1. **Found by** one of the project's tests.

**How it showed.** `ASandboxAtItsLimitIsSaved` once never answered, on a busy machine. Its program starts again when it is killed, which hid the kills unless one came at the very end. That is
the likely cause of that run. Given time to count after the offload, the limiter killed four to six times in every run, at 700839f too.

**Cause.** A capture leaves stubs and changed code in each process. The cgroup's limit is raised for those, but the exact count held them against the program: 3 MiB for 100 processes.

**Fix.** The exact count allows 96 KiB for each living process.

**Test.** `TestSandbox/ASandboxAtItsLimitIsSaved` now has the sandbox counted after the offload and after the move, and allows no kill. It failed in two of three runs without the fix.

**Cost.** A sandbox with absent memory may pass its limit by that much.

**Attempts to break it.** An independent review read it, and found that zombies earned the allowance too. That is mended: `TestZombiesEarnNoMemory` fails without.
A living process that was never captured still earns it.
