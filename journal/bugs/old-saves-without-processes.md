# After an upgrade, saves and images with no processes were refused

**Ids:** TO-9. An independent check found it.

**How it showed.** Every built image and idle snapshot of 20b9ba7 was `Incompatible`. Building again gave the same dead image, from the cache.

**Cause.** A capture writes process state even if there is no process, and its version was checked before its contents.

**Fix.** State of version 3 or later is read if it has no processes. The key of a cached step that keeps processes has Forkyard's version.

**Test.** `TestAnOlderStateIsReadIfItHasNoProcesses`, which failed without the fix.

**Cost.** A template's start command runs again after each upgrade.

**Attempts to break it.** An independent check reran the first script from state version 4, which passes. A paused sandbox and a snapshot of that version, with links, a FIFO, files in `/dev/shm` and all three kinds of System V object, were as the older build showed them.
One with a process was refused by name, and went on with `or_files_only`. Nothing broke it; version 3 was not tried.
