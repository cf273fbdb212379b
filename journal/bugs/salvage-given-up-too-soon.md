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

**A fence before the restart.** If a janitor fenced the host before its next daemon had noted the salvage, the record had none, and the error said that the host had not kept the files. A caller who followed its advice gave them up.
An emulated guest showed that once, in `TestALargeFileIsCloned`. For a while that test stopped the janitor, which hid the race; it no longer does.
The restarted daemon now makes such a resume wait for its notes, and reads the record again. Another host cannot know whether the daemon will come back, and says that nothing has been salvaged so far.
It also says that in the few milliseconds between the daemon's registration and its notes.

**Asking too early lost the files.** The test of that failed three times in four on a busy machine. A resume that fails spends its key in the record, so the daemon's note met a conflict, and the daemon passed over the sandbox without a word.
Any update of the record at that moment did the same. The daemon now reads the record again after a conflict.

**Tests.** `TestASalvageOutlastsACrashAndAShutdown` and `TestASalvageFollowsAFence`.
