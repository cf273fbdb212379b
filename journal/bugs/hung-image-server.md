# If the image server hung, calls to its sandboxes were never decided

**Ids.** DIS-7, which is **open** for the host's own disk (class E). **Found by** the independent check of 8c5bf625.

**How it showed.** With the image server stopped and `--wedged-after 20s`, an `exec` with a timeout of 10 s, a `write` and a `pause` had no answer after 200 s.

**Cause.** Its silence counted as that of the host's disk. That stops deadlines and keeps new sandboxes away, but only a disk that fails ever ended anything.

**Fix.** The daemon kills a server that has left a request unanswered, with no thread running or waiting for the device, for `--wedged-after` (`health/disk.go`). Only the sandboxes with large files are lost, as when it dies.
Time in which the daemon was itself suspended does not count.

**What is left.** The host's own disk can still be silent for any time, and its sandboxes' calls wait for it. The manual said that they are lost after `--wedged-after`, and no longer does.
Stopping the host's pulse would decide them. That was not built: it would also lose every unsaved sandbox to a disk that comes back, and was not tried against a disk that is only overloaded.

**Test.** `TestAHungImageServerLosesOnlyItsOwnSandboxes`. `TestACallIsDecidedWhileItsHostsDiskIsSilent` freezes the host's file system and takes a snapshot, and is expected to fail.
