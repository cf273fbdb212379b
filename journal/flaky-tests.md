# What flaky tests were hiding

## Problem
CI failed now and then, and on two cores `go test ./...` had not finished after 24 minutes.

## Running them
The packages under `test/` each start clusters that fill every core. All at once on 8 cores, they reached a load of 460 and used up a
disk with about 18 GiB free. `make test` now runs those one after another (dad047a). No test's limits or workload changed for it.

| | Together | One after another |
|---|---|---|
| `test/attack`, `test/e2e`, `test/programs` on 8 cores, s | 250, 229 (failed), 219 | 104, 109, 53 |
| The same on 2 cores, s | the first two unfinished after 24 minutes | 245, 288, 84 |

To find more, we also ran on 8 cores what 32 would start at once: `go test -p 32 -parallel 32`.

## What failed
We had taken such failures for tests that need a fast machine. Most were faults of the system.

| Failure | Cause | |
|---|---|---|
| A program's clock went backwards | A capture in the middle of the vDSO | [machine-classes.md](machine-classes.md) |
| A failover took 21 s | A grace that outlasted its outage | [fencing.md](fencing.md) |
| A capture lost a terminal's bytes | A used terminal holds more than a new one | [descriptors.md](descriptors.md) |
| A gateway found its port taken | `up` chose a port and let it go, below a range that differs between machines. It now keeps the port bound. | 5015c3f |
| `TestABatchSurvivesItsGateway` | It stopped a host beyond its term. Our first cure, a socket filter, failed on a kernel with Multipath TCP, which Go listens with by default. | 1ed7e55, eff3fc0 |
| `StopsDoNotInterruptCopyUps`, once | Inferred: a freeze met the program's exit, which is refused for the moment. 60 repeats did not show it again. The program now stays. | a6a216a |

`TestWritersAreHeldWhileStorageIsSpent` and `TestGreedyCapturesTogether` had each failed before. They passed 31 and 8 runs side by side on two cores.
We know no cause for the second's one failure.

## Beside a soak
One run of `.ci/run` at a6968d1, on 32 cores that also ran a soak, failed three tests.
- `keeps_tcp_backlog` timed out. A capture could stall a TCP stream, which is the likely cause, and is fixed (ed21528).
- `WakesForItsTimers` needed parking to take under 3 s; we infer that its program had ended first. It now sleeps until it is told (fde75dd).
- `StallsGoUnnoticed` saw a short write. We suspected [hogs](hogs.md); the cause is below.

Running fewer packages at once would have hidden all three, and was not done.

## Looking for the next one
Repeating a test finds a race of one in ten, but not one in a thousand. So we read every test that CI runs for checks that rest on a margin,
then printed that margin, or repeated the test on 8 cores at a load of 15 to 80.

| Test | What we saw | Cause | |
|---|---|---|---|
| `TestWritersAreHeldWhileStorageIsSpent` | It passed 6 runs, but with as little as 280 KiB between the measure and the grant. | A host's measure of memory falls by up to 2 MiB once a writer is held, which let the writer go again. It now has to fall by 32 MiB. Then 24 runs of 24 passed. | bd432d2 |
| The same | Read, not seen. | Writers were not held while a reservation waited for etcd, and a hold was reported before it was in force. | bd432d2, 5d18c82 |
| `TestWritersAreHeldWhileStorageIsSpent` | A held writer's size changed by under a MiB, once, on a very busy machine. Not seen again in 18 runs. | Inferred: the host was writing its files back, and during that ext4's count of used blocks wavers (seen). A hold now stops a write-back, and none is begun while it lasts. | |
| `StallsGoUnnoticed` | The short write above, in 1 of 2 runs of the package. Stacks taken during a slow thaw showed why. | A thread that stopped late was made to call `mmap` after the next freeze had come. That kept the next thaw waiting for 3 s. It is now left to that thaw. | 04c8392 |
| `StallsAmidDiscards` | A short read, in 2 of about 140 runs. With lazyfs stopped for 100 ms, in 8 of 20. | A thaw gave up after 10 ms on a thread that was fetching a page inside `read`. It now waits 2 s: 0 of 20, and 0 of 840 runs of both tests, shortened to 6 stalls. | 04c8392 |
| `TestTwoScansWarmATree` | 3 failures in about 200 runs. | The test's: a random file of one byte is a zero once in 256, and so a hole. | f029611 |
| Six checks of `Usage` in `test/e2e` | Read, not seen. | The test's: a gateway leaves it out after a second, which would have been a nil pointer. | f1eff47 |
| None | "cannot refill the pool of jails" in a log. | Our tests had an `oom_score_adj` of 1,000, so the kernel killed the zygote before a sandbox, with its 500. | 4b11e34 |

**Wrong guesses.** That the echo of a control-C can come after its program's exit (0 of 1,143), that a terminal's queues depend on the kernel's worker
enough to matter (never under 25 KiB in 10,000, against a bound of 24), and that writing back changes a disk's used bytes (0 of 4).
And for the hole we suspected a race in the kernel, until the bytes that had been warmed came out one short.

**Still there.** A thaw has 3 s to catch its threads. In 1 of another 840 runs, beside a compiler, the test's own process was starved for longer.
A host whose zygote has died starts no more sandboxes, and nothing restarts it.

## Four times too much at once
`TestLossIsExplicit` failed in CI, as processes had outlived their host. When lazyfs died the warden killed the sandboxes and then the daemon, which in between recorded
them as lost while they were still exiting. It now kills all at once (f862bf1), so that loss is told after the fence, like any other host's, and no longer at once.

| On 8 cores at a load of 50 to 90 | Before | After |
|---|---|---|
| The test failed | 1 of 20 | 0 of 54 |
| Asking without a pause after lazyfs was killed: lost, with processes left | 7 of 8 | 0 of 8 |

Then we ran all packages outside `test/` over and over on 8 cores, beside a soak, with `-race -p 32 -parallel 32`. At that load a thread can wait a tenth of a second
between any two instructions. **Six of the first nine rounds failed**, on nine different things, and two more came from other runs. No limit of a test changed.

| Failure | Cause | |
|---|---|---|
| `busy_connects.py` ended without a word | Found by reading, and not reproduced by repetition. The report of the SIGKILL that parks a sandbox could arrive after its jail had been put away. **The living command was then said to have been killed.** A new test delivers that report late. | 7db29b8 |
| `keeps_timers` was 9 ticks short | A timerfd was late for good by any wait between our reading the clock and reading or setting the timer. That is now repeated until it takes under 0.2 ms. | a11a0e8 |
| A lock that only a mapping holds was not noticed, twice | `/proc/locks` skips an entry when anybody unlocks between two reads. We now read larger pieces, and take the most of three readings, which makes it rarer but not impossible. | 0eb4ebe |
| A very full terminal could not be refilled | Inferred from the kernel's accounting: we used up the spare buffers before its worker had freed the first 4 KiB. | d2b6697 |
| EBUSY on making the zygote's root read-only | Inferred: a child between fork and exec held one of its files open for writing. | 6eb75f1 |
| Unaccepted Unix connections refused a snapshot | It parks to read them after nine tries, but gave up after 20 s, which had held fewer. | 8f267cb |
| `busy_streams.py` did not stop in time | Its 21 processes stop one after another, and shared 10 s. Each now has 10 s, and all have 30. | 96fc257 |
| `WalksOfTreesAreWaitedFor` saw one file of two | The test's, inferred: its FIFO was missing for a moment, and a stop makes `cat` open it again. | e11abff |
| `TestWritersAreHeldWhileStorageIsSpent` | The wavering measure above. | bd432d2 |
| A page took 10 s to come, and a program 60 s to start, in one round | **Not fixed.** We take it for the load itself: all of `go test`, with every lazyfs, weighs as much as one group of sandboxes. | |

For `StallsGoUnnoticed`, 2,400 runs showed two late threads and no failure. With one thread made late on purpose it failed 7 of 120, each after the same warning as in CI,
and 0 of 120 once the next freeze was put off for such a thread (5e211b9). 04c8392 replaced that, as it also covers a thread that waits for a page.

After those fixes **2 of 32 rounds failed**, though most of these had no soak beside them. At the same settings `test/attack` passed every run, and `test/e2e` 8 of 11:
three times it filled a disk that had about 14 GiB free. `.ci/run` passed whole on 8 cores at f862bf1 and af69701.

| Failure | Cause | |
|---|---|---|
| `TestNothingIsLeftBehind` | A new factory named its groups from 1 again, so closing a jail of the old one killed one of its own. A pause of 50 ms showed it. | 310e0f3 |
| `TestUsualFilesAreWarmedTogether` | A file that the test had itself read was no longer cached. We guess that DAMON, which pages out on these machines, took it. In 2,709 more runs it hung once, on a file that we did not learn, so a race in warming is not ruled out. The test now waits only for files that are to be warmed; **any test of the page cache is open to this.** | 652d138 |

## A fresh machine
We followed the README in a minimal Debian 12 root with only Go, `make`, `git` and a clone of a8a93eb, on two cores. `make demo` passed in 184 s, downloads included.
**`make test` would not have passed**, for reasons that our own machines' Node 20 had hidden. It was run in pieces, as we could spare it only 8 GB of disk.

| | |
|---|---|
| Lint, the packages outside `test/`, `test/attack`, `test/soak` and the checker's tests | Passed. |
| `TestForksShareAndDiverge` | Stopped at 10 GB, and not run again there. |
| The rest of `test/e2e` | Passed, but for `TestLosingTheTerminalSaves`, which hung since we had used `nohup`. With 32d71c4 it passed 20 of 20 under `nohup`, on another machine. |
| `test/programs` | npm failed: Debian's needs a module that only a virtual package names, and our image lacked it. It passed there with 462e8b8. |
| The SDK's tests | The JavaScript one failed: E2B's SDK needs Node 20, and Debian 12 has 18. `make` now gets one from npm, and all 41 passed there (462e8b8). |

## Whole runs on 32 cores
Of six runs of `.ci/run` between c8092cc and 697cf59, four failed: three as below, and one on [a lazyfs that could not die](host-processes.md#a-lazyfs-that-cannot-die). The first row is from CI itself.

| Failure | Cause | Cure |
|---|---|---|
| `TestLossIsExplicit`: a process had outlived its host | The warden killed the sandboxes before the daemon, which in between reported them lost. | All are killed at once (f862bf1). |
| `TestWritersAreHeldWhileStorageIsSpent`, twice | The test was wrong. A store that is measured before the host has reported an import counts it twice for 5 s, so the writer was held early and rightly let go. Our first guess was a stale measure of memory. | It waits for the account to settle (b42b008). |
| `keeps_timers`: 315 ticks where 872 were due | **A wrong answer**, inferred from the kernel's source and then made to happen with a period of 1 ns. A timerfd that is due but has not fired shows no time left, and we saved it as not set. | A capture waits a millisecond for such a timer, or up to nine for a periodic one. One that the kernel fires later still is lost, unless it has unread ticks. |

## After the pager and the policy
| Test | Cause | What was done |
|---|---|---|
| `MoreThanTheHostHasIsOutOfMemory` hung | The pool of 48 jails had grown to 16 MiB. Under a ceiling of 256 MiB that froze a lone sandbox just short of its own limit. | A small host keeps fewer jails (4c7714f). |
| `OwnHoldsCountAgainstTheDeadline` | Inferred: the test ended the command itself 2 s after its deadline, and a deadline may wait that long for a slow lazyfs. | Only the deadline ends it now (23a8010). |
| `OverfillInOneCall`, once, at a load of about 60, and once more since | By reading: each filler exited after its call, so the four need not have overlapped. | They keep their memory. The assertions are the same, which a second review has checked. |
| `TestWritersAreHeldWhileStorageIsSpent`: an idle sandbox was held, in 2 runs of 24 beside a heavy writer | Inferred from the code: growth was counted from a stale sample of its memory. | The first sample in a shortage is fresh (d528109). Then 0 of 56. |
| The same test: the held writer's disk changed by under 1 MiB, in two whole runs | **Not proved**, and 35 tries did not bring it back. Either a write was still under way, or writing the file back took a block for its extents. A forced `sync` changed nothing in 8 tries, which speaks against the second. | A hold waits up to a second for the freeze to be complete (bebd8e0). The test also compares the file's size, and syncs the file before it counts blocks. |

Our first change to that test only measured the file. An independent reader pointed out that this no longer caught other growth of the disk, and the count of blocks came back.

`TestForksShareAndDiverge` then stored 14 MiB for a change of 1 MiB, once in about six runs. Its parent had been offloaded between two snapshots, so the second read
the whole heap again, in batches of 1 MiB that began at other addresses than the first's. One chunk at each boundary differed, and was stored again. Forcing an offload
showed it in one try of two. Batches are now cut between chunks (9213c0a), and four such tries stored 1.6 to 1.7 MiB.

## A held writer's disk shrank by a block
`TestWritersAreHeldWhileStorageIsSpent` failed once more, on a very busy machine. It synced the writer's file so that ext4 would have settled its extents before the first measure. But a sandbox's overlay is
volatile, so that did nothing, and the kernel's own write-back could fall between the two measures. That it did so is inferred. The test now waits until the file has been written back; what it requires is unchanged.

## The soak counted remembered keys as a leak
Since [late repeats](bugs/late-repeats.md) were fixed, etcd keeps the key of a call for 15 minutes, and `TestEverythingIsGivenBack` waits for three. It now allows those keys, as it does a fork's, if each has its entry
in the index of expiries. `TestTheKeyOfACallIsRememberedAndThenForgotten` shows that both go.

## What a second review made of the latest changes to tests
They read the changes, and ran nothing. What was then mended has not been read again.

| Change | Finding | What was done |
|---|---|---|
| The held writer's write-back | As strict, but it passed if it found no file. | It must find the file. |
| The soak | An expiry with no key passed. | The counts must be equal. |
| `TestNoCaptureSplits…` | As strict. | |
| Tests of `internal/sandbox` excuse an interruption if they saw the file server stall | **Less strict.** A test's own `SIGSTOP` counted as such a stall. | It no longer does. A real stall of 200 ms still excuses that one reason in every test of the package for 10 s. **That is still wider than it need be.** |
| `GoWithTheCommandThatTheyAreOn` killed its command | It no longer covered a normal exit. | The command exits by itself, on `SIGTERM`. |
| `test/programs` accepts KN-13's interruption | **Less strict:** it does so for every program, and so would miss a false one. Output is still compared. | Nothing yet. Programs should opt in. |

## A command ran after its host was killed
In `make known` on c2fb212, the control of `test_a_resume_by_label_reports_what_it_rolls_back` failed: `true` succeeded right after `SIGKILL` was sent to the host's warden. The test was wrong.
A killed warden dies only when it next gets a processor, and its daemon with it. That took 2 ms on an idle machine. With the warden starved it took 0.1 to 0.5 s, and `true` succeeded three times of three.
The host is within its term meanwhile, so the answer is true, and the next call was `SandboxLost`. The test now waits for the daemon's death.

A third review then read those repairs, and all of `room_test.go` since 20b9ba7. The repairs are at least as strict, though no case of `GoWithTheCommandThatTheyAreOn` has `SIGKILL` any more.
**`TestWritersAreHeldWhileStorageIsSpent` is less strict than it was,** in two ways that are not mended. Its last command may be `Interrupted` for the hold, which [KN-2's fix](bugs/background-time.md) reports; the test should require that, and not
just allow it. And growth of the disk is not seen while it waits for the write-back, though growth of the file is.

## Those tests, made strict again
| Test | Now |
|---|---|
| `TestWritersAreHeldWhileStorageIsSpent` | Who is blamed for the hold depends on who has the most by then. So a command idles through it, and the job's loss must be reported exactly if that command was interrupted. During the write-back the disk may gain 32 KiB, for extents. |
| `test/programs` | Only Redis may be interrupted for the wall clock. With 20 pauses of 6 s for each of the 31 programs, no other was. |
| Tests of `internal/sandbox` | An interruption for a silent file server passes only if the test has itself seen a real stall of 200 ms (at first half a second; see below), while that command ran or in the 3 s since. |
| `GoWithTheCommandThatTheyAreOn` | It has `SIGKILL` again, beside the normal exit. |

A fourth review, also independent, read these changes and ran nothing.

| Test | Against 134a32f | Against 20b9ba7 |
|---|---|---|
| `TestWritersAreHeldWhileStorageIsSpent` | Stricter. | As strict. Its last command may be interrupted, but must be so exactly if the idle one was. Both verdicts are the host's, so wrong blame for both would pass. |
| `test/programs` | Stricter. | **Less strict for Redis alone,** which may be interrupted for the wall clock after a pause of over a second. |
| Tests of `internal/sandbox` | Stricter, but that a question which lazyfs never answers now excuses for as long as it is open, and not for 10 s. | **Less strict:** there was no excuse then. A stall of over half a second that a bug of lazyfs causes is taken for the machine's. |
| `GoWithTheCommandThatTheyAreOn` | Stricter. | Stricter. |

`test/faults` and `test/attack` have not changed since 134a32f.

## Four failures of CI on 1994eb5, at a load of 90
| Test | Cause | What was done |
|---|---|---|
| `TestACallThatAFenceCutShort…` | The system's: [a read was interrupted for ever](bugs/background-time.md). | The system was fixed. |
| `TestSandbox/SharedMemoryCounts` | A real stall of lazyfs interrupted a command that spans two pauses. The test's window for such stalls left out the time paused; that this was why is inferred. | The window includes it. |
| `files.keeps_listings` | It took one `getdents` for the whole directory, before any capture, and got about half. Linux ends that call early when a thread is stopped or frozen; that this happened is inferred. | It reads to the end, both times. |
| `wipe_of_many_mappings`, which is new | It made more mappings than a busy machine converts in a minute. | It was made lighter, and a conversion now gives the gate up only to a freeze that waits. The lighter form failed too, by a refusal: that is the open bug [CHK-20](bugs/flood-earns-unavailable.md), whose marked test it now is. |

`SharedMemoryCounts` failed again on c60b7bf, so that was not the cause, or not all of it. A silence was charged until the host had looked at every sandbox's threads, which on a busy machine can take a second more. It now
ends with lazyfs's answer. That this was the cause is inferred, and no test forces it. So the test's bar went back too, from half a second of stalls to the 200 ms that it had at 134a32f; its window stays narrower than it was there.

`Marks/StayWhenAnotherCommandReportsTheFault` failed once at a load of 240. A mark's time came from two clocks, read in an order that could put it before a command which had begun first. They are now read in the other order; that this was the cause is inferred.

An independent review read the second and third of those changes. `keeps_listings` is as strict. The window for stalls is wider by a command's pauses, so it is wider than at 134a32f where those last over 7 s; half a second of real stalls is still needed.

Another independent reader agrees of those two. `keeps_listings` compares the same sums, and an error from `getdents` now fails it by a timeout. The window is wider than it was just before, but only by time in which the command was under way.
They also read the later return of the bar to 200 ms. **That is less strict than the half second before it,** though it is the bar of 134a32f in a narrower window, and a stall of 200 ms may now excuse a report of over a second. With lazyfs stopped for 2.5 s, twice, a command was still `Interrupted` after that change, and with 0.15 s it was not.

**Attempts to break it.** An independent check read the change to the end of a silence, and the bar of 200 ms. **That bar is not as strict** as the half second before it, nor as 20b9ba7, which had no such excuse. A stall of 200 ms cannot justify an interruption,
so these tests now let pass the overcharge that the change is meant to end. The change is also partial: a sandbox that the host looks at only after the answer is still charged until that look. That was read, and not reproduced.
On a real cluster, with and without 1,021 idle threads, lazyfs was stopped nine times. Stops of 0.6 and 0.8 s were scored, those of 1.5 and 3 s were `Interrupted`, and none was charged for more than it lasted.

The same check compared the plant `any blocked thread passes for an outage` with that of 20b9ba7. It replaces the same return with the same outage, applies once, and passes `go vet`. Its scenario was not run.

**The bar is half a second again** (BZ-1), and the rest of the overcharge has [a fix and a test](bugs/short-silence-overcharged.md).

## `SharedMemoryCounts` again
It and `LimitCountsAllMemory` failed once more, as `Interrupted` by a silent lazyfs, while the test's own questions had all been answered. The system was wrong: [it blamed lazyfs for its own wait](bugs/false-silence.md). The test is unchanged.

## `TestFullHost`
It failed once, in CI on d840b03, beside a second run of CI. It wrote 16 MiB to a disk whose host has 8, and then expected no damage yet, as if nothing could write those pages back before it asks.
The disk rightly reported the lost write. What wrote back early is not known; any `sync` on the machine could. The test was wrong, and now looks for no damage before the write.
With an early write-back forced, the disk had that damage after the write in 12 runs of 12, and the new form passed them all.

An independent check read that change. **It was less strict, and the test still failed now and then.**
- A planted bug called a disk damaged as soon as it owed more than its host has, before any write was lost. The old form failed for it. The new one passed, as did the rest of the package.
- On a busy machine 2 of about 250 runs failed. In the one whose output was kept, a write-back during the write had made the file system read-only, so the write itself failed.

The test now allows an early error, of the write or of the disk, only if the host has really filled up. It fails for that planted bug, and for a capture that ignores damage.
With write-backs forced during the write it passed 100 runs of 100: 47 had an early error, and 2 of those were the write's.
An independent review read it. It keeps every check of the first form, and lets an early error pass only once the host is over half full.

## The changes to tests since 4cffd5c
An independent check read every line that was changed or removed in a test, and planted bugs.

| Change | Verdict | How it was checked |
|---|---|---|
| `TestFullHost` (88e152d8) | **Less strict,** and mended. | Above. |
| The bar for a stalled lazyfs (bac4c6e5) | Stricter than at 4cffd5c. It is still an excuse that 20b9ba7 did not have. | Stalls of 0.3 and 0.49 s excused an interruption before, and no longer do. One of 0.6 s does, for that one reason. |
| The tests of silences (bac4c6e5, 3dcad25f) | They only add. | Each of the four parts of the fix was undone in turn, and each time one of them failed. |
| `ASandboxAtItsLimitIsSaved` (081a68b1) | As strict. Its limiter gets the same reading of CPU time as the real one. | With no allowance for our own pages it failed 3 runs of 3. |
| `TestScatteredChangesAreNotCopied` | As strict. It passes one more argument. | Read. |
| `TestAHostsOwnSlownessInAConversion…` | Stricter: its mark is gone. | Read. |
| `test_e2b_passes_on_the_reset_of_an_upload_to_a_port` | Stricter: the old case has lost its mark, and only a new one has it. | Read. |
| `test_a_call_that_is_half_done_finishes_whole` | As strict. The same three old cases are marked, and two new ones. | Read. |
| `test_futex_wake_op_works_on_offloaded_memory`, `test_a_gateway_that_stops_times_no_command_out`, `bad_store.py`, `busy.c`, `steps.c` | As strict. Code was moved, or cases were added. | Read. |
| `number_taken_by_a_file`, whose thread now blocks signals (1318a9e6) | As strict. | Without UC-3's fix it failed 3 runs of 3. |
| `TestAPauseAndAResumeHideNoLoss`, `TestSandboxes/full_disk` | As strict. The first makes two rounds where it made one, and the second's limit has only moved. | Read. |
| `make promises` lets a read be `Interrupted` (b6360606) | **Less strict** than at 4cffd5c, where any such read broke P56. But that error is [promised](bugs/background-time.md). It passes only after a fault, if the next command agrees, and the read is made again and checked. Both verdicts are the host's, so wrong blame for both would pass. | Read. |

## A marked test of TO-3 passed
In `make known` on 9cf7d7a9, all 16 forks of `test_a_fork_goes_to_a_host_that_can_read_its_snapshot` succeeded. The bug is still there, and the test was wrong. It counted on an eviction to send some fork to the newer host,
but placement goes by load and by a snapshot's home. Waiting 11 s and forking 64 more showed the bug in only one run of two. The same 16 forks are now followed by one with a limit that only the newer host can honour, which placement prefers.
A control shows that the older host does start such a fork. That showed the bug in 3 runs of 3, and passed with two older hosts.

## Four failures of CI on 9cf7d7a, at a load of 200 to 320
| Test | Cause | What was done |
|---|---|---|
| `TestSandboxes/full_disk` | The system's: [a wake lacked a block](bugs/wake-on-a-full-disk.md). | The system was fixed. |
| `number_taken_by_a_file`, which is new | Inferred: the `SIGCHLD` of its own `system()` woke the waiting thread, so that Linux itself made the call again, late enough to meet the file. | That thread blocks signals. |
| `transfers` and `gathered_transfers` | A thread did not stop within 10 s. One was found stopped just afterwards and one was runnable, so it is inferred that they got no processor. The capture was `Unavailable`, as documented. | Nothing. They can fail on a machine that is ten times overloaded. |

An independent check read the change to `number_taken_by_a_file`. With no sandbox, and the waiting thread given a low priority on one processor, that thread met the file in 30 runs of 30, and in none once it blocked signals. The changed test passed 5 runs of 5, and failed all 5 without UC-3's fix.

`SignalsFailNoThreadThatWaitsForAFirstWrite` failed once outside CI, at a load of about 300, for one file of 26. It then passed 40 runs of 40 at a load of 70. That is probably the open part of [KN-6](bugs/first-write-interrupted.md),
a waiter that comes before lazyfs has heard of the copy. The test is unchanged, and can fail on such a machine.

## Two failures of CI on 04bba64
| Test | Cause | What was done |
|---|---|---|
| `TestAnImportThatDoesNotFitIsRefused` | The system's: [open packs were not counted](bugs/import-passes-capacity.md). | The system was fixed. The test then passed 20 runs of 20. |
| `TestAStoppingHostSavesOnAFullDisk` | Its first command was `Interrupted`, as the disk did not answer for 1.3 s. Three clusters of Ceph and several large imports shared that disk, so the report is taken to be true. | Nothing. |

## A failure of `make faults-slow` on 04bba64
`TestLongPauseOfAStoppingHostWithoutTheStore` failed with `-seed 640635`. The first command after the outage, a `cat` of 0.24 s, gave the right output and was `Interrupted`. The checker allows that only of a command that has itself lost a second.

**The test was wrong.** Its background job waits seven minutes for the store, and the next command [must report that](bugs/background-time.md), after a pause too. The test (ce5db6df) is older than that fix (5583878d).
It now demands the report of a first command, which is not recorded, and has the checker judge a second (8ef8cec5). Limits, timing, workload before that command, and the checker are unchanged.

An independent check found the system right and **the replacement less strict, and mended it.** It took any reason and any exit code, an `Interrupted` in place of another error, and any claim of lost time, and its call had no time limit.
The first command must now exit with 0, name the job and the store, and claim no more time than it took. No fault excuses the second. The mended test was run once, with the same seed and at a load of 100 to 215, and passed. No bug was planted to see it fail.

## Two failures of CI on b159e53, and two more from repeating its package
All four were faults of the system, and none of those tests has changed.

| Test | How often | Cause |
|---|---|---|
| `AJobThatCouldNoticeAFault…/Serving` | About 1 in 150 | [A thread that left the freezer seemed to wait](bugs/sleeper-taken-for-busy.md). |
| `StopsDoNotInterruptCopyUps` | 1 in 250, under load | [A freeze gave up on a fill](bugs/capture-during-a-fill.md). |
| `TestAPauseWaitsForACopyThatMoves/OfAFileCall` | 2 in 27 | [The daemon's signals restarted a copy](bugs/file-call-copies-afresh.md). |
| `AHostBelowTheLimitLosesTheSandbox` | Once | [A result outlived the loss of its sandbox](bugs/result-outlives-a-loss.md). |

## Two failures of CI on b947dcb8, at a load of 100 to 160
`CopiesAreDroppedInTime` and `gathered_transfers` failed. Both were [the system's](bugs/late-on-a-crowded-machine.md), and are fixed. The tests have not changed.

## The race detector, in a simulation
`TestHostsSlowDownToWhatTheStoreAllows` died in CI with a `SIGSEGV` inside `timer.maybeRunChan`, and alone with a failed check of ThreadSanitizer. Go 1.26 runs all timers of a `synctest` bubble
under one context of the race detector, also from two threads at once. The throttle's three simulations now run on one thread, and passed 36 times.

Only a goroutine that finds its timer already due runs it itself. We counted those runs with breakpoints on `timer.maybeRunChan.func1` and `timer.modify.func1`, in every package with a bubble but `internal/bench`.
Sixteen tests of the janitor have them (up to 2,904), five more of `store/blob` (up to 120), one of the ledger (3), and one of `store/pagecache` (1, which cannot collide). The other eleven packages have none.
No crash came in 1,928 runs of five of them on two busy cores, so the risk is inferred. The janitor's bubbles, those of `store/blob` and the ledger's two of renewals now use `bubble.Test`, which is that guard, under the race detector only.
The rest keep their threads. No lint rule enforces it.

## An etcd that was swapped under a reader
`TestEmptyEtcdDeletesNothing` failed once under the race detector. Eight tests replaced their etcd by writing a field, which the ledger's goroutine that measures space reads. They now use `kvtest.Swappable`.

## A server that closed with a request unread
`TestABrokenAnswerIsAskedForAgainUntilPatienceEnds` failed in CI with "connection reset by peer", where it wants "unexpected EOF". The test was wrong, and the report true.
Its server broke off without reading the request's body, which comes in a write of its own, and Linux resets a socket that is closed with bytes unread. The server now reads it first; the checks are the same.
Side by side on two cores, the old form failed 22 runs of 600 and the new one none.

## An etcd that lost its port
`test_a_restore_of_etcd_stops_a_collection` hung once. While its etcd was stopped for the backup, something else took its port, and it exited with "address already in use".
That etcd and the tests' second gateway now keep their ports bound (`tests/ports.py`).

## An overfull host that is also short of cores
`TestAnOverfullHostMakesProgress` passed in CI on 96dc3f1b, and failed on 7cb4d36f: 12 calls waited five minutes. That is OF-1. [Its cause and the cure](turns-short-of-cores.md) were found after the tries below.
The test shares four cores with three other clusters. It takes 57 s alone, took 182 to 273 s beside them, and also fails on ca21a902 with half a core.
The machine was slower in the run that failed: an emulated guest booted in 67 s, not 29. Earlier runs took 39 to 55 s, so the fast run was the odd one. We do not know why.

Turns are uneven: two sandboxes had not finished their first call while others were on their third. Our first guess, that a refused resume loses its place, was wrong.
A second review found that a displaced sandbox's wake goes to the back of the queue, and that its running call does not pass `AdmitCommand` again.

| Try | Result |
|---|---|
| d350e1a4: the test is not parallel, so it has its lane's cores | Taken out. The second review found it less strict, which the rule on fault tests forbids. |
| 29ce9dd3: a command that is parked midway keeps its place for a few turns | Taken out. In CI 8 calls still timed out. Waits for wakes fell from 5,526 s to 3,384 in all, and waits for commands rose from 3,279 to 5,952. On one core, 26 calls timed out without it and 27 with it (one run each). |

## The stock guests on a slow machine
`TestDoctorFromABusyShell` failed in CI on 7cb4d36f, 29ce9dd3 and 6009633, on both kernels: `doctor`'s own cluster had not started after two minutes.
Our first guess, new work at a host's start or in its loops, found no support. Nor was the lost term in the same log a fault: `TestFence` stops etcd on purpose.

The guest is short of cores. These are an idle cluster's CPU seconds in 15.4 s, in a guest with four, beside a CI (one run each):

| | etcd | Host's daemon | Its other two processes | Gateway | Janitor | Cores in all |
|---|---|---|---|---|---|---|
| 267fad7f | 7.8 | 8.7 | 3.1 | 2.5 | 2.5 | 1.6 |
| d447abb7 | 7.6 | 9.6 | 3.6 | 2.4 | 2.4 | 1.7 |

Nothing spins. There are 4,200 context switches a second, at 0.4 ms each under emulation, and 18 calls of etcd. The test runs a second cluster beside that one.
With QEMU held to two cores `doctor` passed in 52 s. Held to one it failed as in CI, both times: no call of `Status` succeeded.
In CI's logs renewals, which wait 5 s, still got through. Every other request is dropped after a second and sent again, to the same lone member.

| Try | Result |
|---|---|
| The start may take the trial's six minutes, and `Status` is asked less often when it is slow | Kept, but no cure: on one core it failed after all six. |
| With one endpoint, every try at etcd waits 4 s | Not measured in a guest: the disk filled, which stopped QEMU. Behind a balancer, a write lost in an election is sent again 3 s later. |

Not tried: fewer wake-ups of an idle host (`guardCeiling` is 12% of its daemon, the health monitor 9% and the governor 7%), and a longer tick than 20 ms in the embedded etcd.

## A check of rights that passed by timing out
`TestAnEtcdWithItsOwnAuthorityAndUsers` failed once on d447abb7: a gateway whose etcd user could only read waited for ever, where it should have said so.
The check of rights got what a login had left of one second, and any failure but a denial passed. The first real transaction then took its denial for an outage.
That this happened is inferred from the log. The check is now made until it is answered, and a unit test failed without that. The first test is unchanged.

## A run of CI that filled the disk
We ran CI on 60096337 beside other experiments, and the disk filled for four minutes. Nine lanes failed and one hung. We read some of their logs, which said that there was no space, and stopped the run.
`TestSmoke` had by then waited 20 minutes for `forkyard bench smoke`, whose own limit we did not look into.

## A search for other unsteady tests, on an Intel Xeon
These ran on crowded cores of a machine at a load of 70 to 180. Only [`TestCounts`](budgets.md#four-causes-of-variation) failed.

| Tests | Result |
|---|---|
| `test_a_download_that_we_reset_is_not_scored[short fence]`, which had failed once | It passed 37 runs of 37, with up to four copies on one core. We did not have that failure's output, and **its cause is unknown**. |
| The tests of recoveries, holds, the default lease, a salvage after a fence and a drill, in Go | Each passed 6 runs of 6 under the race detector. |
| The Python tests of recoveries, silent hosts, clones, Compose, Docker's ports, the manual and the training loop | Each passed once or twice. |
| `test/stock` on Debian's 7.3, on four cores | It passed once, in 510 s of its 720. `TestDoctorFromABusyShell` took 56 s of its 360. |

## Two failures of CI on 3ef53f4
**`test/stock` passed its 12 minutes on the newest kernel. The cause is not proved, and it can happen again.** The earlier tests had taken 444 s, where all of them take about 435.
`TestAKillAtAnOuterLimitIsALoss` had then run for 276 s. The kernel had killed the expected process after about 30 s, and the test was waiting for a command in one of its two sandboxes. The host's log was not kept.

We ran that test in twelve more guests, which were short of cores. All 28 runs that we let finish passed, in 55 to 211 s. We looked into eight runs at their 120th second.
In two, the surviving sandbox's process of 520 MiB was stopped under ptrace after the kill, and in two more it was waiting for a page. So the host probably goes on with an offload or a park that it began during the shortage, which takes an emulated guest minutes, and the next command waits for that.
A hang, or a regression from [the changes to the tracer](bugs/exec-during-a-stop.md), is not excluded. The same test passed on Linux 6.12 in that run, and on both kernels in the run before.

The limit was left as it is. [Two causes were later found and fixed](bugs/parks-outlive-their-shortage.md).

**`test_bad_replies_for_a_neighbours_copy_of_a_file_are_not_scored` never saw its command reach the store.** We inferred that its `timeout 2` ended first, which was wrong.
It failed again on 5d4a079e, and a log of the store's requests showed why: a host fetches the images that fit a quarter of its cache, 0.5 to 1.5 s after its start, and the test raced that.
With a sleep of 3 s before the fault, the command read nothing from the store. The test's host now has a cache that is too small for that, and with the same sleep the command meets the bad replies.

On an otherwise idle machine, with the same code, `stock` then passed once and that test five times. That shows only that neither fails every time.

## Failures of CI on 3a621ee7
**`test_a_sandbox_does_not_expire_while_its_renewal_waits_for_a_failover` had its resume answered, and its next read was `SandboxLost`.** It kills a host's supervising process, and the daemon dies only once that has exited.
A resume of a running sandbox asks its host, so we infer that the daemon was still alive, on a machine with a load of 120. Both answers were then true. The test now waits for the daemon's death, and checks the same.

**`test_a_failure_names_its_service_and_leaves_nothing` was told of the wrong service.** Its `db` had both `build` and `image: base`. Since [CMP-4](bugs/compose-files-misread.md) that names the result `base`, as in Compose,
so `main` had the same build, and either could fail first. `db` now has an image name of its own. The error for a shared build can still name any of the services that use it.

**Every test after a marked one failed in a lane of `internal/sandbox`.** A marked test runs in a child process, which emptied the directory of its parent's base image. Each process now has its own.

`test/stock` has two more cases, and took 502 s of its 720 on a busy machine, so the limit on all of its tests together is now 13 minutes, which keeps the slack that it had. No test's own limit has changed.

## Failures of CI on a24ab6e
**`test_e2b_deadline_that_a_stall_has_used_up_is_no_timeout` failed in both runs, and the fault was the product's.** We first inferred that its program was still starting, and had the test wait for it. That was wrong, and is undone.
The cause and the fix are [with CLI-1](bugs/timeouts-of-harmed-commands.md).

**`test_a_pause_that_finds_a_recovered_sandbox_leaves_those_that_were_resumed` hung in `recover`.** The gateway's goroutines showed its first call to the new sandbox waiting for a hold: the pause had got there first.
A recovery is meant to wait for the resume then, and the test made none. It and the two tests of LEA-7 now recover in the background, check the same, resume, and require that the recovery succeeds. An independent reader found all three at least as strict.

**`test_workers_that_are_forked_after_an_offload_can_sleep` lost 1.3 s to its workers' copies,** on shared cores at a load of 100. A parent has [a second to get its memory back](bugs/offload-multiplies-workers.md#sharing-again),
so we infer that it had too little CPU for that. It and its siblings now have cores of their own. The product still has that weakness (HO-7), and [8c5bf625 has it too](bugs/offload-multiplies-workers.md#on-crowded-cores).

## An order of tests that failed
After `test_a_wait_for_a_harmed_job_is_no_timeout`, a later test of E2B in the same process could not connect to its gateway. We inferred that E2B's threads stayed in the first test's network namespace.
That test now makes its calls in a process of its own, with the same checks, and the order that had always failed passes.

## Failures of CI on 9b7acf00
The run took 41 minutes, with 16% of the CPU stolen and a load of up to 250.

**`TestForksShareAndDiverge/dense` had a capture refused, rightly: 1.7 GiB of the machine's disk was free.** The run had begun with about 22 GiB, where it needs 30, because 51 GiB of Go's build cache had been left there.

**`test_a_job_that_is_busy_while_its_host_is_shut_down_is_not_scored` did not get 3 s of CPU in 10 s,** and nor did its control, which has no fault. It shared two cores with three other lanes, as its recorded peak of 1.2 cores was just within the bound.
Now any test whose peak is over 0.8 of a core has cores of its own, which moves 158 tests, and at most three lanes share two cores.

## Repeating the tests that are new since 8c5bf625
Most new unit tests ran 18 times under the race detector, six copies at once on four busy cores. Those of the SDK ran twice under `make stress`, and those of `internal/sandbox` twice beside that. No limit has changed.

| Test | How often | Cause | Cure |
|---|---|---|---|
| `TestAResendCostsMCPsStandingStream…` hung | 7 of about 100 | The test's. Its server timed the second keep-alive from its own flush, and the proxy from when it had sent the first. | The server waits for the first: 0 of 192. |
| `TestDeadlinesStopWhileAConnectionIsNotAnswered` had a data race | 5 of 18, and in CI on 5d4a079e | The test's. It set a field after the table had started. | It takes the table's lock: 0 of 60. |
| `TestReadsOfAClonesOriginal…`: the host's process still waited | About 1 in 15 | The system's: [a loop device's short queue](bugs/clone-reads-block-write-back.md). We first blamed the crowded cores, and then a sleep in the test. | The system was fixed. |
| The same test: its readers never began | About 1 in 25 | The test's, inferred. Its program said so by a write to the disk that it had just jammed. Such a write by the test itself was seen to wait for a request. | It says so on its output. |
| `TestRolesStartBesideAFullEtcd…` | Once, in CI on 5d4a079e | [Both the system's and the test's](bugs/start-at-nospace.md#when-the-announcement-raises-the-alarm). | Both were changed. |

Reading found two more kinds, neither of which was seen to fail. `SIGSTOP` is not in force when `kill` returns, so twelve cases whose next call must find a process stopped now wait for that (`proctest.Stop`).
And 46 older tests of the SDK must get something done within a few seconds, or want a timeout scored, so they now have cores of their own.

`TestCounts` failed on 5d4a079e beside other work, at a load of 135, where it took 419 s in place of about 130. A snapshot made 2.2 requests to etcd, and may make 2.1. It is meant for a quiet machine, and is unchanged.

## Failures of CI on 2d36952
That commit was a trial merge. It ran beside other clusters, at a load of up to 540.

| Failure | Cause | Cure |
|---|---|---|
| `TestRandomMemory` | The product's: [`MADV_WIPEONFORK` on a locked page that cannot be read](bugs/wipe-of-a-locked-guard.md). | Fixed. |
| The tests of the SDKs of 0.2.0 and 0.3.0 | Four cases want the refusal that [USR-3's fix](bugs/graft-refuses-removed-files.md) removed. | They are left out, and today's tests check what those grafts give. |
| `test_each_service_is_a_sandbox` | The product's. The providers' new look for a harmed snapshot named no container, which is `Invalid` if none is called `main` or `default`. | It names one. |
| `test_drawn_recoveries_do_as_the_model_does` | A replay now makes a call for each wait, the test recorded those, and so its seed drew other steps, whose number could depend on timing. | It does not record them, and draws the same 150 steps as on 9b7acf00. |

The other steps had reached a case that the test's model lacks. A resume by labels ended a loss, the handle read the saved state, and its replay was then `Diverged`.
That is right, since the lost calls would contradict what it had read, but the manual did not say so. It does now. The model still lacks the case, so other seeds can fail on it.

With those cures, `.ci/run` passed on f91c2de1 in 33 min 16 s, on an otherwise idle machine. It took about 20 GiB of disk at its peak. That is one run.

## Fault tests that are laxer than in 8c5bf625
An independent reading of the changed fault tests at f91c2de1 found three. The changes to the tests of etcd's quota, salvages, recoveries and retries are as strict as before.

- `test/stock` has 13 minutes for all its tests, where it had 12. It has two more cases.
- `TestAKillAtAnOuterLimitIsALoss` no longer requires a loss in its original case, since the host may now park the server first. That case can pass with no kill. A new case, with a fork, requires the loss at the same limits.
- The drawn calls give a sidecar's health check 200 retries, where it had 100, and never repeat a replay's waits.
