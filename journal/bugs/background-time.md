# A background job lost time, and nobody was told

**Ids:** KN-2. It is open for a caller that only looks whether a file is there. The review of 20b9ba7 found it, and a review of the first fix its part about reads.

**Status.** Fixed: see the last section.

**How it showed.** A job of 8 s under `timeout 16` was started with `&`, and a fence lasted 15 s. The next command read "failed", with no error and no lost time.

**Cause.** Only running commands had accounts (`sandbox/stall`), and `sandbox/outage.go` skipped sandboxes without one.

**Fix.** Each sandbox has an account of its own. A fault that would have interrupted a command leaves a *mark* on each session that could have noticed it (`sandbox/marks.go`).
Marks are in the command table, so they are saved and inherited. While there is one, every command that ends is `Interrupted`. It goes only when a caller has been sent such an end,
of a command that began after the fault or whose session it is on. So a background command that nobody waits for cannot swallow it, and a command that reports its own fault leaves none.

Marking every sandbox would drop all rollouts at each outage of etcd. So each kind of fault asks who had something to do:

| The sandbox was | It could notice if |
|---|---|
| frozen, by a fence or for room | at the thaw, where each thread is stopped anyway, one is not asleep in a call, its timeout may have passed, or it has a signal or a timerfd to take |
| waiting for the store or lazyfs | a thread was seen waiting |
| parked, stopped for a pause that failed, or being restored | the first timer that its capture had found fell due before the fault ended |
| running beside a daemon that stood still | a thread has run since, or init has reaped one |

**Test.** `TestFaultsThatJobsMeet` has seven jobs that notice and five that cannot, and follows marks through forks, pauses and late wakes. `TestADaemonThatStoodStillMarksWhatRanMeanwhile`
and `TestShortSilencesOfTheFileServerAddUp` have the other two rows. `test_a_background_job_that_lost_time_is_reported`, under `make known`, was the expected failure.

**Reads.** A caller that collected a job's result with a file call, and ran no command, was not told. Now the first read of each file whose `ctime` is later than a mark's first fault is `Interrupted`, unless
a file call wrote it last. The mark stays until a command has reported it. `TestFaultsThatJobsMeet/Marks/InterruptTheReadOfWhatAProgramHasWrittenSince` failed without that, as did
`test_a_background_jobs_lost_time_is_reported_to_one_who_only_reads_its_file`, under `make known`. It costs one who follows a log one error; so too for an upload, if the sandbox has moved since.
Its first form failed every such read until the next command. A test that polled for a file then waited for ever, and `forkyard doctor` failed on an overloaded machine. So the Go client's `AcceptInterrupted` now covers reads, by a new field of `ReadFileRequest`.

A sandbox that had started within 50 ms before the daemon stood still got no mark. A flaky run of `test_command_lines_copy_swallows_no_jobs_fault` pointed to that, and it is fixed; no test forces that timing.

**Still open.** A result can also be that a file is missing or unchanged, or that a link or a renamed directory leads to it: `test_a_background_jobs_lost_time_is_reported_to_one_who_only_looks_for_its_file` is expected to fail, under `make known`.
Nothing tells such a file from one that the job never meant to write. So only failing every read, `stat` and listing of a marked sandbox would close it, and that breaks the promise that file calls outlast a fault.

With marks ignored, every case in those tests that must notice failed.

**Cost.** In doubt a job could notice. So a program that wakes every second, as Redis does, gets its sandbox's next command interrupted by every outage; so does a timer that was due within as long again as the freeze took,
and any process at all if the daemon stood still until it was fenced. Every fork of a marked snapshot has its first command interrupted, for as long as that snapshot is used. So does every sandbox of an image with running processes, if a fault held one up between the build's last command and its snapshot. Each capture first reads a few files of `/proc` for each thread, and during
an outage the threads of all sandboxes are looked at. The saved state has two new fields; an older one has no marks.

**Attempts to break it.** An independent review tried a shell job under `timeout`, a `select` loop and a busy loop across a fence of 6 s. Each interrupted the next command, also in two forks of a later snapshot, after a pause, and after an upload and a download.
A job in `pause()` or `sleep 1000` left no mark, after that fence or after the daemon had stood still for 2.5 s. Reading the result as a file got past it. They also read the two end-to-end tests
whose last command may now be interrupted, for the one reason that their job was held, and found them as strict.
Another check stopped the hosts for 2.5 s under a job, before and after 45df484. The read of its result was interrupted, also in a fork and through E2B; older files, the caller's own and those of an idle sandbox were read. **A result that the job published by a symbolic link, or by renaming its directory, was read with no error,** as the file's own `ctime` is older.

**Also expected to fail,** under `make known`: the three rows of `test_a_background_jobs_lost_time_is_reported_to_one_who_reads_an_older_file` in [test_faults_that_are_scored.py](../../sdk/python/tests/bugs/test_faults_that_are_scored.py).

## Every kind of file call
A result can be that a file is missing, unchanged, or reached by a new link, so no rule on `ctime` can be right. That rule is deleted. While there is a mark, the first read, the first `stat`
and the first listing of each path are `Interrupted`.

| Option | What it gets wrong |
|---|---|
| Fail every call until a command has reported the fault | One who polls for a file waits for ever. That was the first fix. |
| Fail one call for each sandbox | A loop that polls with `stat` and ignores errors swallows it, and the read that follows is scored. The marked test does just that. |
| One count of faults, which each caller carries | It needs every client to change, E2B's cannot, and that same loop swallows it. |
| **Once for each kind and path** | One who only makes file calls gets an error for each new path, until some command has run. The message says so. |

Marks still name sessions. With one count, a command that has reported its own fault would have the next one report it again.
`TestFaultsThatJobsMeet/Marks/InterruptTheFirstFileCallOfEachKindForEachPath` replaces the test of the old rule, and the four marked cases pass.

## Stolen time looked like a run
CI met this on a machine that lost 40% of its cores' time. After a standstill of 15 s, a sandbox with no job was marked, in 12 runs of 12.
A thread's last run is read from the scheduler's clock, which stops while time is stolen. So init seemed to have run 4 s into the standstill.
Init is now also asked exactly: one that sleeps, and has sent nothing, has reaped nothing. A program's thread has not run if it has blocked no more often than when the meter,
or a check for idleness, saw it asleep before the standstill. One that fell asleep after the last look has only the clock, which errs towards `Interrupted`.
A cure for that would need each core's clock as of the last beat.

`TestADaemonThatStoodStillMarksWhatRanMeanwhile` (T-9) checks for idleness first, so it depends on the count alone. With the scheduler's clock made 0.6 s late, it fails without the count.
With the count it passed 68 runs, 56 of them beside real-time loops that took 43% of each core. By reading, three races could still lose the count, and each needs only a core to be taken away at the wrong moment.
- The check read a thread's status after it had said that it sleeps, and before its switch was counted. It now reads again once the thread shows its call.
- The meter replaced the count with an older one that it had read before. A lower count no longer replaces one that was noted meanwhile.
- The meter removed the count of a thread that had started after its listing. It now removes only those from before that.

`TestALateLookDoesNotUndoWhatIdleHasSeen` forces the last two, and failed without the fix. The first cannot be forced. It costs a check for idleness one more read for each thread.

The same clock hid a timer. The watch worked out anew at each look when a sleep had begun, so with 40% stolen a `sleep 2` still seemed to have 0.8 s left
when it ended, and never came within the 0.3 s that count. The watch now keeps its first result for each sleep.
A sleep that is older than the watch is still late by what was stolen before the first look.
