# A pause gave up on a sandbox for its size

**Ids:** PR-1. **Found by** the review of 20b9ba7.

**How it showed.** With 420 MiB of files on a disk that read 3 MiB/s, a pause failed as `Uncapturable` after two minutes. A stopping host then killed the processes.

**Cause.** A capture had two minutes by the clock in a pause, five in a snapshot and one in a park, however well it was moving.

**Fix.** All three now have a limit on silence only (`sandbox/watchdog.go`). Each piece that is stored, offloaded or compacted, and each name or mapping that is scanned, is progress, also for
whoever waits for the same sandbox. A capture that is called off for silence is `Unavailable`. The bytes are bounded by the sandbox's limits, since holes are not read.
A wake reports its progress too ([KN-48](unwatched-deadlock.md)). So does a copy-up that a capture has to wait for, by the growth of the disk.

**Test.** `TestCapturesEnd/OneThatMovesHasNoLimit` (sandbox). It fails if editors do not report their progress. `TestAPauseWaitsForACopyThatMoves`, for a program, a file call and a wake, fails without the rest.
The two in [slow_but_moving_test.go](../../internal/sandbox/slow_but_moving_test.go), which were expected to fail, stay in `make known`.

**Cost.** A large sandbox on a slow disk keeps its place among the host's pauses for as long as it needs.

**Attempts to break it.** An independent review paused, parked and snapshotted a sandbox during a first write that a stuttering lazyfs drew out to 25 s. All three waited and succeeded. Nothing as long as the limit of two minutes was tried.
