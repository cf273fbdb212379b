# Start times: a file mounted over `/proc/PID/stat`

## Problem
A restored process is a new one to the kernel, with a new start time. Programs guard against the reuse of pids by keeping the pid and the start time together.
So after any fork, pause or park, Java's `Process.destroy` silently did nothing, psutil raised "PID has been reused", and Surefire 2.22 saw Maven's age go
backwards and ended the tests. We had listed this as something that the kernel cannot set, without seeing what followed.

## Options
1. **A time namespace.** The kernel adds the *reader's* offset to every start time. All restored processes really started within a millisecond, so one offset can put only one of
   them right, and only by turning `CLOCK_BOOTTIME` back. Rejected from the kernel's source.
2. **Translate the read in the [stubs](stubs.md).** That would serve Java and psutil, but not Surefire, which starts a fresh `ps`. It would also put a stub on every `read`. Not built.
3. **Mount a plain file over it.** It would freeze the state, the parent and the CPU times, which are wrong answers too. Not built.
4. **Mount a FUSE file over it**, which reads the real one and replaces five fields. Chosen.

The lazyfs process serves it, since a daemon that served a mount which it also uses could not always be killed. A file's name holds the init's pid, the process's and the times, so there is no
call to the server, and it keeps no descriptor that a sandbox could multiply. The kernel removes the mount when the process is reaped.

A start time is a count of 10 ms ticks, taken after the offset is added, and Java compares it exactly. We read it from outside, without the offset. To make the two agree,
the offset of `CLOCK_BOOTTIME` is rounded up to whole ticks.

## Cost
We feared the teardown, since removing a mount waits for a grace period. It does not show. Three processes, medians in ms, four alternating runs on a machine at a load of 45, so only a large cost could have shown:

| | Without | With |
|---|---|---|
| A fork | 13.1, 15.0, 14.7, 15.3 | 13.6, 13.9, 15.9, 14.7 |
| Destroying it | 1.47, 1.65, 1.57, 1.55 | 1.51, 1.53, 1.51, 1.55 |
| 240 of both, eight at a time | 1,045, 1,467, 951, 1,108 | 938, 911, 960, 979 |

`TestStartTimesSurvive` failed before. `test/programs` now has psutil, Java's `destroyForcibly`, and the `ps -o etimes` that Surefire relies on. We ran Maven once by hand, with Surefire 2.22.2 and a test that sleeps through a pause, a park and a fork. The build failed without the mounts, and passed with them.

## CPU times outside `/proc`
The served file adds the CPU times from before. The kernel cannot set those of `getrusage` and the CPU clocks. Two tries, as root on Linux 7.3:
- `clock_settime(CLOCK_PROCESS_CPUTIME_ID)` fails with `EINVAL`.
- Writing an offset for that clock to `timens_offsets` fails with `EINVAL`; only the two monotonic clocks have one.

At first we left it at that. Then `make parity` showed that we had made it worse: psutil's `test_cpu_times_2` compares the file with `times`, and found 2.59 s against 0.12.

1. **Answer the calls from the host**, as for `sysinfo`. Threads' clocks could then be kept too. But solvers and profilers make these calls in tight loops, and each would take tens of microseconds,
   and could fail with `EINTR`, in every sandbox. Not built.
2. **Add in the [stubs](stubs.md).** Chosen. A forked child inherits the page and must start from zero, so the stub first compares `getpid` with the pid in the page.

`CLOCK_PROCESS_CPUTIME_ID`, which is C's `clock` and Python's `process_time`, is read by a system call inside the vDSO. A restore redirects that one instruction to a stub in the vDSO's own padding. On a kernel
whose vDSO has no such instruction or no room, that clock begins again. A capture moves a thread that is inside either stub back to its start, or it would add the same time twice.

`TestCPUTimesCarryOn` reads all three in a tight loop through 30 restores, and failed before. A single thread's time still begins again: it would take a table of threads in the page.

## Start dates
The ticks were right, but `ps -o lstart` and psutil's `create_time` add them to `btime` of `/proc/stat`, which is the wall clock less `CLOCK_BOOTTIME`. That clock stood still in a pause, so `btime` moved by the pause's length.
A script that keeps a pid with its start date then took a running server for a stale one.

| Option | Old processes' dates | New processes' dates | Ticks, as Java compares them | `/proc/uptime` |
|---|---|---|---|---|
| As it was | wrong | right | kept | stands still |
| Keep `btime` fixed | right | wrong, by the snapshot's age | kept | stands still |
| Move old processes' ticks back | right | right | changed | stands still |
| **Let `CLOCK_BOOTTIME` run, as in a suspension** | right | right | kept | runs |

Only the last was built. A state keeps the date of its boot from level 4 on, and a start sets the clock from that. A slow restore no longer puts that clock back.
The date is chosen in the middle of a second, or the rounding to ticks would change `btime` in one start of a hundred.

The price is that a program which polls that clock, or `/proc/uptime`, for a timeout now sees a pause, as one that polls the wall clock does. Timers do not: a timerfd's deadline is saved on the monotonic clock, as a POSIX timer's always was.
A sleep until a time on the boot clock interrupts its command as one on the wall clock does.

Which programs pay? The runtimes that tasks mostly use do not. Go's source never names that clock, and `time.monotonic` in Python is `CLOCK_MONOTONIC`. Rust's `Instant` is too: two pull requests to change that were closed
([87907](https://github.com/rust-lang/rust/pull/87907), [88714](https://github.com/rust-lang/rust/pull/88714)). From memory, and not checked: the JVM, libuv and .NET use the monotonic clock, while Zig's `Instant` and Swift's `ContinuousClock` use the boot clock.
Those two, and scripts that time themselves by `/proc/uptime`, are now under [KN-13](bugs/wall-clock-timeouts.md). A program chooses that clock in order to count a suspension, and only a wait that spans the move is hurt.
A wrong start date, on the other hand, met every restored process for the rest of its life. Neither was counted in real tasks, so this is a judgement.

### No way keeps both
Could the boot clock stand still while dates stay right? Programs work out a process's date as `btime` plus its start ticks, and its age as the uptime less those ticks. Take a process from before a pause, and one that starts after it.
1. The old one's ticks must not change, or Java and psutil take it for a stranger. Nor may its date. So `btime` stays as it was.
2. The new one's date must be the present. So its ticks are the present less `btime`, and include the pause.
3. Its age must be zero. So the uptime equals those ticks, and includes the pause too.

These are demands on what one program reads, so no stub or served file can meet them all. Linux answers a suspension in the same way.

| Way | Which demand it breaks |
|---|---|
| Stop `CLOCK_BOOTTIME` in the vDSO, and let only `/proc/uptime` run | The third. procps 4.0.2 takes the uptime from the file, but later versions take it from that clock, so `ps -o etimes` would be wrong for every new process. Surefire relies on that. |
| Give restored processes a time namespace whose boot clock stands still, and new commands one in which it runs | The second, for old readers. The kernel adds the reader's offset, so a supervisor or a kept shell would misdate every child, and disagree with a new command about its ticks. |
| Serve every new process's `stat` too, with other ticks | The second or the third, as no number meets both. |

Three tests required the boot clock to stand still. They now require that of the monotonic clock, and that the boot clock has counted the wait.
