# The daemon's own signals made a file call's copy-up start afresh

**Ids:** CI-5. **Found by** repeating the tests of `internal/sandbox`.

**How it showed.** `TestAPauseWaitsForACopyThatMoves/OfAFileCall` failed in 2 of 27 runs, as "its capture made no progress for 4s". The disk's used bytes kept falling back to none.

**Cause.** A signal aborts a copy-up, and the kernel makes the call again. Programs are [shielded](first-write-interrupted.md) from that, but the daemon's own open for a write was not.
That test stops and continues lazyfs, which is its child. That the `SIGCHLD`s went to the copying thread in those runs is inferred.

**Fix.** The thread blocks all signals while it opens a file for a file call (`openUndisturbed`).

**Test.** `TestSandbox/TheDaemonsSignalsLeaveItsCopyUpAlone`. Without the fix the copy lasted for as long as the signals did, two minutes. The test that showed the bug is unchanged, and passed 40 runs of 40.

**Cost.** Two more system calls for each such open.

**Attempts to break it.** An independent check signalled a real daemon during a write to an inherited file of 64 MiB. That took 0.18 s, and before the fix as long as the signals, 15 s. Twelve races with a destroy, a pause, a park or a snapshot were right.
