# Every program gets its stubs as it starts

**Ids.** KN-6 with BL-8, KN-18, KN-15, and the parts of KN-19 and KN-22 that concern ordinary programs. It builds on [stubs.md](stubs.md), and overturns "Why the rest stays" in
[bug-inode-numbers.md](bugs/inode-numbers.md). [What is left](#what-is-left) gives an ending to the rows that it touches.

## Problem
Stubs came with a process's first capture. So a process that began after a fork saw other numbers than its elders, and nothing could repeat a call for it.
The list of known issues made that look exotic. Packaged programs showed that it was not:

| Program | In a fork of 4cffd5c6 |
|---|---|
| PostgreSQL 15 under `pgbench -c 16` | 4 of 42 runs abort with `could not open file ...: Interrupted system call`; none of 38 in the parent |
| GNU `time`, or a judge that uses `wait4` | 0.01 s for 1.95 s, so a solution that is too slow passes |
| `fakeroot`, `tar -g`, `find -inum`, `ftok` | Owner 0 for 7; every file dumped again; no such file; no such queue |

A thread that waits for another's copy-up sleeps in `mutex_lock_interruptible`, which gives `EINTR` even under `SA_RESTART`. It asks nothing of lazyfs, so the host cannot hear of it.
Four fixes had each narrowed that window ([bug-first-write-interrupted.md](bugs/first-write-interrupted.md)).

## Options
| | Cures | Why not |
|---|---|---|
| More stubs, but only at a capture | `wait4`; `EINTR` in a server that was running | Not a server that starts in the fork, nor any of KN-18 |
| Stubs when a handler is installed | `EINTR` | Every `rt_sigaction` is reported, and can itself be interrupted. Not KN-18. |
| A patched C library in the image | Most | Its bytes change for `dpkg --verify`; not Go or static programs |
| ptrace at each `exec` | All | 2.5 ms, the sandbox's gate, and nothing under a debugger |
| **The filter reports `arch_prctl(ARCH_SET_FS)`**, and the daemon writes through `/proc/PID/mem` | All | Chosen |

A program makes that call once its libraries are mapped, with one thread and no handler. So nothing can interrupt it, and nothing need be stopped.

## Decisions within it
- **Where the stubs lie.** The prototype used the slack after glibc's code. That is anything from 0 to 4,095 bytes, and the stubs need 7,400. So the first notice puts a *detour* after the call,
  which maps memory and makes the call again, and the second writes the stubs. The first call is answered without being made, so `fs_base` stays zero, and a capture can tell a program that has not begun.
  A capture between the two takes the detour out. It needs no saved state.
- **Constant numbers need no new code.** The old translation, with a fixed device and a highest inode of zero, is just that. We also weighed showing each family its first mount's numbers, which changes nothing until a fork.
  But every rollout is a fork, so that would only have kept tests from seeing what users see.
- **A second edition.** A site whose number is unknown had a stub of 1.3 KiB, and 40 more calls would have doubled that. musl has dozens of such sites. Now the routines are there once in each mapping of 8 KiB, and a site costs 40 bytes.
  That takes up to 208 bytes of stack below the red zone, which the first edition never did. Go's linker leaves a system call more than that.
- **Old processes.** A search finds the old sites exactly as before, and lists the new ones apart. A site is known by the magic of the page that it leads to, so one process can hold both editions.
- **The jump follows an `open` or a `wait4`,** so a thread blocks where a debugger and `pthread_cancel` can unwind it. musl and glibc 2.41 make such calls in one function that has no room for a jump, and
  [must not be left](bugs/cancel-in-a-stub.md). There one dead store is changed to leave the call's number on the stack, and the jump follows the `call` of that function.
- **The loader is left out** if it has loaded a library, as it has noted that library's real numbers.
- **The shield stays.** Under `SA_RESTART` the kernel restarts a long copy for ever, and no stub runs. So does `answered.go`, for level 1 and for libraries that are loaded later.
- **A file's number may be taken.** A full inode table makes ext4 give a new file the number of an inherited one, and only the high bits told the two apart. Such a file is shown with bit 32 set.
  `/` turned out to be one, on every disk: it has the upper layer's 12, as has an image's first file.

## Cost
**The bar was 0.3 ms for an `exec`, and it is missed: 0.66 ms.** `BenchmarkExec` and `BenchmarkFirstAnswer`, in ms, from three alternating runs on 32 idle cores of an AMD EPYC under KVM:

| | Before (5d41f572) | With stubs (ee5b5e39) | First form (386319bb), on another machine |
|---|---|---|---|
| `true` | 0.81, 0.73, 0.79 | 1.67, 1.44, 1.44 | 2.07, 2.04, 1.96; before 0.85, 0.81, 0.88 |
| An empty static program | 0.62, 0.58, 0.58 | 1.18, 1.15, 1.03 | 1.43, 1.38, 1.41 |
| `bash -c :` | 1.93, 1.73, 2.00 | 2.66, 2.48, 2.35 | 3.12, 3.11, 2.97 |
| `python3 -SIc pass` | 11.1, 9.3, 8.9 | 12.3, 10.7, 11.9 | 13.2, 12.8, 12.4; before 11.5, 10.7, 10.4 |
| A fork and its first answer | 18.2, 15.7, 15.4 | 20.6, 16.9, 19.0 | 20.6, 20.5, 19.7; before 18.5, 17.8, 18.2 |

Of the 0.66 ms, the daemon's profile has 0.44: 0.11 to write 19 pages of glibc and two of stubs, 0.08 to read and patch them, 0.04 to name the files, 0.06 for the two notices, and most of the rest in `/proc`.
The other 0.22 is outside it, probably in waking each side twice and in freeing the copies. The prototype's 0.1 ms had one notice, a third of the pages, and checked nothing before it wrote.
Each process holds those 21 pages, 84 KiB, and a restore writes more of them than before. [EC-2](bugs/one-large-read.md) has added three. The main job was not timed.

Using an earlier `exec`'s buffers took `true` from 1.56, 1.36 and 1.43 ms to 1.48, 1.34 and 1.41, in alternating runs on five idle cores. That is within the noise; it spares the daemon most of its garbage at an `exec`.
Go's `sysmon` was a fifth of the daemon's time in that loop, on a busy machine.

What is left to try:
- Have the detour map the patched pages from a file that the host shares, which needs no second notice, copy or check. Captures would have to know that file.
- Leave the five pages that only have the calls on affinity to `answered.go`. That gives up part of KN-15.
- The first start of a program on a host waits for a search of all its code. Imports could store the findings. A cold start of a large program, such as Node, was not timed.

## What failed
- **The first form assembled every stub at every start,** read `/proc/PID/status` and listed all mappings. That added 1.15 ms. Now a file's stubs are assembled once, and moved by adding to their distances.
- **A capture gave the loader a stub for `arch_prctl` itself.** The call then came from a stub, and was taken for a later one: 13 different answers in 20 forks of three loops of short programs.
- `waitid` has its `siginfo` in the third argument, not the second. The first test of a judge crashed.
- The search kept its latest function on the assumption that offsets only grow, and the second pass goes back. musl has no tables of functions, and hid it. Debian 13's C library showed it.

## Tests
[test_real_programs_in_forks.py](../sdk/python/tests/bugs/test_real_programs_in_forks.py) has PostgreSQL under `SIGHUP`, twelve kinds of change by four threads under a timer (glibc, static glibc and musl), GNU `time`, a judge of 24 children, `find` and `tar -g`.
All but the first were seen to fail before; the PostgreSQL test was not run on the old build. `TestStubsAtAStart` captures a program at each step of its start, and takes processes of level 1 through three generations. Fifteen marked tests now pass.
The twelve changes, a cancellation and GNU `time` were also run by hand on glibc 2.41, and the changes on dynamic musl. Linux 6.12 was not run.

## What is left
**Constant numbers made a wrong answer of their own,** which an independent check found with no fork. `find -fstype overlay` matches nothing, and `-printf %F` says `unknown`, as the device is not in `mountinfo`.
`lsof` and `fuser` miss a process that only maps a file, and `lsof` drops the letter of a lock. On 4cffd5c6 that hit only processes from before a fork.
The stub after `open` now [translates that text](bugs/fdinfo-numbers.md).

The same check found that a backtrace taken inside a redirected call, by gdb or a profiler's signal, ends there: stubs have no unwinding tables. That used to need a capture.

We know of no packaged program that meets the other rows. Each keeps its marked test.

| Id | What | Ending, and why |
|---|---|---|
| KN-32, KN-15, KN-22 | Code with no stubs sees the kernel's numbers, can get `EINTR` from a first write or an answered call, and `EFAULT` from a priority futex | No cure for generated code: the call must be caught as it is made, which ptrace does in 101 us and seccomp with `EINTR` ([bug-generated-code.md](bugs/generated-code.md)). A library that is loaded later could have them, through a stub in the loader's `mmap`; then `import torch` would read all its code first. **This difference now needs no fork.** |
| KN-19 | `RUSAGE_THREAD`, the clocks of over thirty threads, absolute CPU timers, and a limit on CPU that is set later | No cure: the kernel cannot set a CPU time, and fires timers and limits by its own. Only answers can be corrected, in tables of a bounded size. |
| KN-21 | `/proc/PID/mem` and core files lack absent pages | No cure: those faults may not wait for a userfaultfd. Bringing in all memory of a process that may dump core would help only if it had set its limit before the fork, and would make every such fork wait for all its pages. |
| KN-16, UC-2 | A mapping through an older descriptor shows the old bytes | No cure: that is overlayfs, as under Docker. We renew the descriptors that we can reach. One in flight or in a traced process cannot be reached, and overlayfs says nothing when a copy ends. |
| KN-17, UC-1 | `ETXTBSY` for a first write to a file that is mapped shared, under a debugger, in `posix_spawn`, or by a reader at its limits | An explicit error. Such a reader used to be killed; a trial of its renewal now comes before the copy, unless the writer is the API. Only its tracer can make calls in a traced process, and the parent of a `vfork` cannot stop. |
| TC-8 | `SIGXFSZ` at a first write under a debugger; a zombie's bit for a core | No cure: the kernel holds the copy against the thread, whose call only its tracer can call off, and no call sets that bit. |
| GM-1, GM-2 | A capture fails behind a fill of over 10 s | An explicit error, and the sandbox runs on. |

## Kernels that let only a tracer write code
**STK-1, fixed.** The detour was written through `/proc/PID/mem` with no ptrace, which `proc_mem.force_override=ptrace` forbids. We took that for a rare setting. But Debian's 7.3.11
is built with `CONFIG_PROC_MEM_FORCE_PTRACE`; its 6.12 is not. There `TestProgramsGetStubsAsTheyStart`, in test/stock, saw device 242 for 2814.

| Option | |
|---|---|
| Refuse such kernels | Debian's own would need a reboot. Chosen only for `never`, where no restore works either. |
| Stop the program with ptrace | 2.5 ms, and it does nothing under a debugger |
| **Attach without stopping it** | The kernel asks only that the writer be the tracer. The program waits for our answer anyway, and the end of the tracing thread frees it. |

A probe on the daemon's own memory chooses the way. On such a kernel each of the two notices takes the sandbox's gate, so that no capture or debugger finds the program traced by us.
The gate comes before the plan: a start that waited for a turn behind one that waits at the gate would never give way to a stop. So a sandbox's programs start one at a time there, which `doctor` says.
A program under `strace` or gdb has a tracer already. That one is stopped, and made to open the file and write. This fails if it is traced too, or has no `/proc`; such a program joins KN-32.

A restore follows lists of robust locks on its tracer's thread there, as they may lead through `PROT_NONE`. That has no test.
Captures and offloads read pages on other threads too, so there a written page that was `PROT_NONE` failed them with `EIO`. Such a batch is now read again by the tracer. `make stock` has its test, which was seen to fail.
The refusal was seen by hand, with `BOOT=proc_mem.force_override=never test/stock/guest.sh`. `TestSandbox`, the tests of debuggers and freezes, and `TestStubsAtAStart` (eight times, under the race detector) passed with the probe forced to fail.

**Checked again.** [A later entry](limits-or-bugs.md) finds that most of the arguments here for "no cure" show only a cost, and says which are proofs.
