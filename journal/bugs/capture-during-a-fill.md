# A capture failed while the host copied a large file up

**Status.** GM-1 and GM-2 stay, as explicit errors: [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids:** CI-4, GB-1, GM-1, GM-2. The last two are open. **Found by** CI, in `TestSandbox/StopsDoNotInterruptCopyUps`.

**How it showed.** A freeze failed with "python3 did not stop in time, waiting in request_wait_answer", which a snapshot or a pause reports as `Unavailable`. With twelve of those tests at once, one in 250 failed so.

**Cause.** The host itself fills an inherited file that is sparse, or has had a `chmod` or a rename, while the writer waits in a request that no stop ends. A freeze gave each process 10 s, and did not know of fills.
In that run the thread was in the seek that waits for a fill. Fills of that test's 64 MiB took 2 to 9 s in a run that timed them.

**Fix.** A freeze that runs out of time tries again if the thread that has not stopped waits for a fill, or did in the last 5 s. A fill that makes the disk grow counts as progress.

**Test.** `TestSandbox/ACaptureWaitsForASlowFill` holds a fill up for 12 s, and compares the file in the sandbox and in a fork. Without the fix it gave the same error. The test that showed the bug is unchanged.

**Cost.** Programs stand still for nearly all of the fill, where they ran again after 10 s. During an outage of the store, a capture that meets a fill fails later: the fill itself waits 30 s. As before, a fill that a stop has met is made again afterwards.

**Attempts to break it.** An independent check took snapshots during fills of 24 to 30 s, paused across an outage of the store, and stopped the host. All bytes were right.
But at first any fill excused any thread, so a sandbox could keep a capture, or the count of its memory, going for ever (GB-1). The present form is theirs, and `TestSandbox/FillsExcuseNoOtherThread` failed without it.
Another reran GB-1's case, which passes, and found what is left. Neither loses anything, and neither is worse than before the fix.

**Still open.** A capture is still `Unavailable` after 10 s if the slow thread waits behind the fill, as a `chmod` behind a `truncate` does (GM-1). Excusing such threads was the first form of the fix, which brought GB-1.
It is `Uncapturable` if the writer is the child of a `vfork`, which blames the sandbox for a slow store (GM-2); no fix has been tried. The tests in [behind_a_fill_test.go](../../internal/sandbox/behind_a_fill_test.go) are **expected to fail**, under `make known`.
