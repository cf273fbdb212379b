# After an upgrade, saves and images with no processes were refused

**Ids:** TO-9. An independent tester found it.

**How it showed.** Every built image and idle snapshot of 20b9ba7 was `Incompatible`. Building again gave the same dead image, from the cache.

**Cause.** A capture writes process state even if there is no process, and its version was checked before its contents.

**Fix.** State of version 3 or later is read if it has no processes. The key of a cached step that keeps processes has Forkyard's version.

**Test.** `TestAnOlderStateIsReadIfItHasNoProcesses`, which failed without the fix.

**Cost.** A template's start command runs again after each upgrade.
