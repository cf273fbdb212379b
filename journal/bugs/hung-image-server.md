# If the image server hung, calls to its sandboxes were never decided

**Ids.** DIS-7 (class E). **Found by** the independent check of 8c5bf625.

**How it showed.** With the image server stopped and `--wedged-after 20s`, an `exec` with a timeout of 10 s, a `write` and a `pause` had no answer after 200 s.

**Cause.** Its silence counted as that of the host's disk. That stops deadlines and keeps new sandboxes away, but only a disk that fails ever ended anything.

**Fix.** The daemon kills a server that has left a request unanswered, with no thread running or waiting for the device, for `--wedged-after` (`health/disk.go`). Only the sandboxes with large files are lost, as when it dies.
Time in which the daemon was itself suspended does not count.

**The host's own disk** could be silent for any time too, though the manual said that its sandboxes are then lost. The daemon now stops its pulse once its probe has waited for 30 s and the device has ended no write in that time,
as it does for a disk that fails. A disk that is only overloaded ends some write, and so loses nothing. Nor does the time count while the store is slow or silent, since the probe also waits for the image server, which reads from the store.

With a file system that was frozen for 95 s and `--wedged-after 8s`, a command was `SandboxLost` after 51 s. The host came back a second after the thaw, and salvaged the files.

**Cost.** A disk that comes back after 30 s and `--wedged-after`, which is 90 s by default, has cost its sandboxes their processes and whatever is not salvaged. On a file system with no one device, only the probe's wait tells.

**Tests.** `TestAHungImageServerLosesOnlyItsOwnSandboxes`. `TestACallIsDecidedWhileItsHostsDiskIsSilent` freezes the host's file system and takes a snapshot. `TestADiskHangsOnlyAfterALongSilenceThatTheStoreDoesNotExplain`.
