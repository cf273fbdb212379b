# A host whose disk has died stays live

**Ids:** RS-2. **Found by** the review of 20b9ba7.

**How it showed.** A host whose disk has died stays `live`, and goes on taking forks and resumes that it cannot save.

**Cause.** All that a host asks of its disk is `statfs` (`host/governor/disk.go`), which still answers. `problems` knows nothing of the disk, and placement prefers an
idle host.

**Fix.** A host writes and reads one block four times a second, past the page cache (`host/unfit.go`). While that fails, or has been silent for 30 s, it refuses
forks and resumes, says so in its load and in `status`, and hands back what it was given before it knew. On errors, but not on silence, it also stops its pulse, so after `--wedged-after` the warden
ends the incarnation, and its sandboxes are lost explicitly. The next daemon does not join until the probe passes. A disk that is only full passes.

**Test.** `TestAHostWhoseDiskFailsTakesNoWorkAndGivesUpItsOwn` in [test/bugs/unfit_test.go](../../test/bugs/unfit_test.go), which failed without the fix, and
`test_work_goes_on_beside_a_host_whose_disk_has_died` in `make known`.

**Cost.** 4 KiB written and read four times a second. `Load` has `disk_fails`. Sandboxes on a dead disk are lost after a minute, not 20 s, so that a fault which passes loses nothing.

**Attempts to break it.** An independent review tried a fork of four, and a resume that prefers the host, at once after its file system was shut down. The children
all started on the sound host. The resume came before the next probe, so the sandbox started on the dead disk, where it read its file correctly. What became of it later was not
followed.
Another shut a host's file system down during `make promises` (seed 23716), and `status` named the host.
