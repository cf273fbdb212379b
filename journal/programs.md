# Real programs on the running cluster

## Problem
Real programs had been moved only inside `internal/process`, over one shared overlay ([runtime.md](runtime.md): 10,053 moves, no
difference). That leaves out the disk, the other host and the API.

## The test
`test/programs` repeats each program in a loop, and every round must print what an undisturbed one does. So any moment is mid-work,
and a torture can be of any length. Each is forked three generations deep (PostgreSQL and SQLite inside a transaction), and then
tortured. A cycle lets it run for up to 100 ms, and then forks it to the other host, pauses it and resumes it there, or parks and
wakes it; one in four takes a snapshot first and runs on. Garbage is collected meanwhile.

The short form has the main programs and 8 cycles each. It took 181 s on two cores of a machine at a load of over 100, 73 s of it
installing; we never had an idle one. `make torture` adds apt-get, git, cargo, Jupyter, Chromium, watchers with `tail -f` and `-F`,
ssh-agent with sudo, screen with less, and gdb with strace.

## Counts
On a shared 32-core VM at loads of 80 to 640. Three generations passed for every program in the long runs.

| At | Cycles | Mean cycle | Went wrong |
|---|---|---|---|
| before any fix | 6 programs x 300 | 0.4-0.8 s | SQLite lost commits in 2 rounds |
| fef20ff | 23 x 450 = 10,350 | 0.3-1.3 s; Chromium 2.4 | rmtree under pytest, once; screen hung; our ssh-agent script |
| with the rmtree fix | pytest, Python pools, rmtree x 1,000 | 0.2-0.7 s | nothing |
| f73cd75 | 23 x 450 = 10,350, without Chromium | 1.0-1.3 s | `open` failed with EINTR in PostgreSQL; rmtree; IPython's timeout; screen refused |
| dd4049f, 4 cores | 13 x 150, then stopped as it filled the disk | 0.4-0.9 s; one 2.6 | nothing |
| d6e9066, 4 cores | 10 x 150 | 0.2-1.2 s | nothing |
| cbf4676, 4 cores | 20 x 450, then stopped | 0.3-2.3 s; Chromium 4.2 | vim hung, by a bug of its own (below) |
| a57df7d | tmux alone, three generations, about 440 times; 20 tortures were stopped unfinished | | the same hang, 6 times |
| 26dfe2e, 12 cores | 24 x 450 = 10,800 | 0.3-1.4 s | rmtree, once ([device-numbers.md](device-numbers.md) has the fix that followed) |
| 06bbee5, 12 cores | 24 x 450 = 10,800 | from 0.3 s to over 2 | 11 captures were `Unavailable`, and succeeded when the client tried again |

The last run passed, with no difference and no refusal. But 11 captures in it timed out and were tried again, so **it is not the goal of
10,000 cycles with no failure**; nor are there many cycles a second for one program. All were of Python, and nearly all waiting for a page.
We suppose that running it on past page faults, the last fix for rmtree, can take the whole 10 s on a busy host: the run before had none.

## Fixed
| What a program saw | Why | Now |
|---|---|---|
| SQLite lost 99 commits | Its record was renumbered only if the database had a header, so not when empty | Known by its open flags. Numbers on a thread's stack are rewritten too |
| `dlopen` with `RTLD_NOLOAD` failed, and would otherwise load a second copy | The loader knows libraries by `st_dev` | Its list is rewritten |
| `tail -F` printed its file again | The same | The same |
| less under screen lost a screenful, several times in 250 cycles | Capture drained the terminal, and put the output back through less's read-only descriptor. The client retried the failure unseen | Capture opens its own. The test logs retries |
| `shutil.rmtree`: "Cannot call rmtree on a symbolic link" | It compares `lstat` with `fstat` | A running Python thread is run on to its next other call. In a loop of nothing else: 7 in 200 cycles before, 1 in 1,650 after |
| A capture of screen was refused | Data on a Unix connection that had not been accepted | Captured ([descriptors.md](descriptors.md)) |
| `open` failed with EINTR | A wait for another's copy-up | See [copy-up.md](copy-up.md) |
| A short strace was refused | | Waited for, up to 5 s |

Rewriting the loader's list cost nothing that we could see: a restore took 18.8, 16.8 and 16.8 ms without and 18.2, 18.7 and 15.6
with, and an idle fork holds at most one page more. Running Python on costs up to 1 ms of its work, or 40 ms if it only calls `stat`.

## vim's hang
vim had read a line and not drawn it, and sat in `select` with no timeout. To poll, it waits for zero less the time between two
readings of the clock, so a delay of 1 ms there makes it wait for ever. A lazy page or a capture is such a delay. Outside any sandbox,
with one reading in 200 delayed by 2 ms, it hung 4 times in 508 lines. So the test asked more than vim gives. It now runs vim with
a clock that moves only across `select`: no hang in 852 lines with the same delays. Keys, checks and limits are as before, and an independent review found it as strict for terminals. `busy.c` covers the clock. **Users' vim can still do this**,
until their next key, and more often than on a machine of its own.

## Open
- **rmtree** is protected by knowledge of Python, not by a cure, and has failed after earlier fixes.
- The IPython kernel once did not start within its client's 240 s, at a load near 600. The client counts them on the wall clock, which runs
  on through every pause, and the torture lets a program run for 50 ms of a cycle that then took over a second. Undisturbed, a round
  took 5 to 18 s. So nothing was wrong with its state. We left the limit alone, and slow cycles can reach it again.
- For the same reason the larger programs get through only a round or two in 450 cycles.
- A debugger that stays attached is always refused.
- **EINTR from `madvise`** is as it was: 224, 217 and 212 of 50,000 calls under 1 kHz signals without `SA_RESTART`, and none with.
  The kernel withdraws a notice that we have not received, without saying whose it was, and Linux 7.3 has no flag against that. A
  filter cannot know which memory is restored. Only tracing every thread would cure it, at 60 us a signal and no debuggers.

## Wrong guesses
- *Python's `rmtree` is safe, since it passed a few forks.* Its window is microseconds, but lazy page faults widen it.
- *The hang under tmux is input that a restore has lost.* The terminals' queues were empty, and vim's own count of bytes read included the line.
- *ssh-agent loses its socket in a fork.* An agent of the round before removed it, 10 s after its command ended, as it does outside
  a sandbox. The script now ends its agent.

## Following Python had no bound
Running a Python thread on past its page faults kept `rmtree` safe, but a starved thread was followed until the freeze's 10 s were gone: 11 captures
in a torture of 10,800, and once `busy_streams.py` in `make test`. A Python with no directory open is now followed for one second at most. That leaves
the very top of an `rmtree` unprotected on a starved host. The cause is inferred from reading, and the bound has passed `make test` but has had no torture.
It then failed in CI, and was replaced ([comparing-python.md](comparing-python.md)).

## Tortures since then
Each is 24 x 450 = 10,800 cycles, on an otherwise idle machine of 8 cores. No call was tried again and no capture refused; since 13451f7 either fails a long run.

| At | Mean cycle | Went wrong |
|---|---|---|
| 81c7483 | 0.17-1.1 s | nothing |
| 13451f7, 12 at a time beside 16 busy loops | 0.43-1.6 s | nothing |
| 7e79851 | 0.20-0.94 s | nothing |
| e836534 | 0.20-1.0 s | **Redis did not start again** |
| with the fix of ff08c23 | 0.19-0.90 s | our Python script printed twice |
| 924eb32 | 0.17-0.74 s | nothing |
| ed21528 | 0.20-0.96 s | nothing |
| e69c215 | 0.31-1.3 s | nothing |
| af69701 | 0.34-1.5 s | nothing |

**Redis.** The second round's server had exited, and its log went with the sandbox. Reading the code found a cause that a test then reproduced every time, though we cannot
prove that it was this one. If a client had yet to read from a server that had closed, restore made a stand-in for the server's end. That lingered on the port without
`SO_REUSEADDR`, so the next server got `EADDRINUSE`. Three clean tortures had missed it, as Redis gets through only a round or two in each.

**Python.** The script printed inside its pool's `with`. A replacement worker that is forked just then inherits the buffer. Outside any sandbox, with those forks delayed by up to
300 ms, it printed twice in 38 runs of 300, and in none of 300 once the `print` came after the pool. An independent review found the test as strict.

**A stalled stream.** `keeps_tcp_backlog` timed out once on a loaded machine. While we peek at a send queue in repair mode, an acknowledgement that arrives makes the kernel count
unsent data as sent. Nothing is lost, but the sandbox that runs on waits for a retransmission, which backs off while the window is shut: we saw 26 s. Under load, 5 captures of 900 left that timer
running. With a filter that drops what arrives during the peek, none of 1,500 did. No test forces the race, and a socket with a filter of its own is still exposed.

**A false alarm.** The two failed runs logged "cannot convert restored memory" three times, for a mapping that had just gone. A program that exits while another of its threads discards
restored memory gave the same line in 70 of 300 forks, and a like one in 4: `smaps` just ends when the process does. No living thread saw an error. That now counts as the end of the
process, and 300 more forks logged nothing. That the torture's three had this cause is inferred from the message.

## With offloading, Maven and musl
One cycle in three now first offloads the running program, so that the capture finds part of its memory on disk. There are 31 programs, among them Perl, Go, node, psutil, Maven with Surefire 2.22, and BusyBox in an image with only musl.

The first run had one failure, of the test's own new call: an offload did not wait for strace to end. The second found that [a debugger could not start during a capture](refused-pauses.md#a-debugger-that-starts-during-a-capture).
With that fix, **31 x 450 = 13,950 cycles had no difference, refusal or retry**. 29 programs ran on an idle machine of 8 cores, at 0.18 to 0.56 s a cycle, and cargo and Chromium on a busy one.
