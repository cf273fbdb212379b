# A salvage was given up at the first obstacle

**Status.** Fixed.

**Ids.** RK-3. **Found by** the independent check of afa1f0ce.

**How it showed.** After a daemon's crash the files were offered, and then dropped: by a shutdown, a second crash, a fence, an outage of the store, or room that the dead daemon still held.

**Cause.** A shutdown did not wait for salvages, only one daemon got the files, and every error was final.

**Fix.** A shutdown waits. A daemon leaves what it has not salvaged to the next, up to four in a row, in case those files are why they crash. What can pass is tried again for ten minutes.

Capturing anew at each try was refused for room in four runs of five, so the capture is kept between tries.

**Cost.** A shutdown, or a `resume(salvaged=True)`, can wait that long for a store that is full or away.

**Limit.** Between a fence and the host's return, `resume(salvaged=True)` is `Invalid`, though a later one succeeds. Its message says so.
`Unavailable` would keep callers waiting for ten minutes whenever the host has died for good, and the record does not name the host.

**Open: a fence before the restart.** If a janitor fences the host before its next daemon has noted the salvage, the record has none, and the error says that the host did not keep the files. A caller who follows its advice gives up files that would have been salvaged.
That is inferred from the code, and from one failure of `TestALargeFileIsCloned` in an emulated guest with a lease of 5 s. That test now stops the janitor meanwhile, so no test covers this race. Its comment blames the janitor for giving the sandbox up, but the salvage does go on after a fence.

**Test.** `TestASalvageOutlastsACrashAndAShutdown`.
