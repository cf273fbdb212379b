# A sandbox that was ended while it woke could leave a process that nothing could kill

**Ids:** CHK-5.

**How it showed.** `cannot free a jail`, about once in 200 destroys during a wake. Its init waited for a thread that the daemon still traced.

**Cause.** A kill between a restore's `clone` and its hearing of the child left a traced thread that the tracer did not know, and so never let go.

**Fix.** If a thread whose clones are traced is found gone, the tracer ends its OS thread, which frees all that it traces.

**Test.** `TestAnUnknownCloneIsLetGo` (tracee), which failed without the fix.

**Cost.** Such a restore ends one thread of the daemon.

**Attempts to break it.** A reviewer who did not write the fix tried 632 races of a wake, a batch resume and a destroy of a parked sandbox with 54 threads.
Nothing panicked, and every jail was freed.
