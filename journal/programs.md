# Real programs on the running cluster

## Problem
Real programs had been moved only inside `internal/process`, over one shared overlay ([runtime.md](runtime.md): 10,053 moves, no
difference). That leaves out the disk, the other host and the API.

## The test
`test/programs` repeats each program in a loop, and every round must print what an undisturbed one does. So any moment is mid-work,
and a torture can be of any length. Each is forked three generations deep (PostgreSQL and SQLite inside a transaction), and then
tortured. A cycle lets it run for up to 100 ms, and then forks it to the other host, pauses it and resumes it there, or parks and
wakes it; one in four takes a snapshot first and runs on. Garbage is collected meanwhile.

The short form has the issue's programs and 8 cycles each. It took 181 s on two cores of a machine at a load of over 100, 73 s of it
installing; we never had an idle one. `make torture` adds apt-get, git, cargo, Jupyter, Chromium, watchers with `tail -f` and `-F`,
ssh-agent with sudo, screen with less, and gdb with strace.

## Counts
On a shared 32-core VM at loads of 100 to 640. Three generations passed for every program in both long runs.

| At | Cycles | Mean cycle | Went wrong |
|---|---|---|---|
| before any fix | 6 programs x 300 | 0.4-0.8 s | SQLite lost commits in 2 rounds |
| fef20ff | 23 x 450 = 10,350 | 0.3-1.3 s; Chromium 2.4 | rmtree under pytest, once; screen hung; our ssh-agent script |
| with the rmtree fix | pytest, Python pools, rmtree x 1,000 | 0.2-0.7 s | nothing |
| f73cd75 | 23 x 450 = 10,350, without Chromium | 1.0-1.3 s | the four that are open, below |

**So the issue's 10,000 cycles with no failure and no difference have not been reached**, nor many cycles a second for one program.

## Fixed
| What a program saw | Why | Now |
|---|---|---|
| SQLite lost 99 commits | Its record was renumbered only if the database had a header, so not when empty | Known by its open flags. Numbers on a thread's stack are rewritten too |
| `dlopen` with `RTLD_NOLOAD` failed, and would otherwise load a second copy | The loader knows libraries by `st_dev` | Its list is rewritten |
| `tail -F` printed its file again | The same | The same |
| less under screen lost a screenful, several times in 250 cycles | Capture drained the terminal, and put the output back through less's read-only descriptor. The client retried the failure unseen | Capture opens its own. The test logs retries |
| `shutil.rmtree`: "Cannot call rmtree on a symbolic link" | It compares `lstat` with `fstat` | A running Python thread is run on to its next other call. In a loop of nothing else: 7 in 200 cycles before, 1 in 1,650 after |
| A short strace was refused | | Waited for, up to 5 s |

Rewriting the loader's list cost nothing that we could see: a restore took 18.8, 16.8 and 16.8 ms without and 18.2, 18.7 and 15.6
with, and an idle fork holds at most one page more. Running Python on costs up to 1 ms of its work, or 40 ms if it only calls `stat`.

## Open
- **PostgreSQL: `open` failed with EINTR** in a parallel worker, once in 1,200 cycles. We suppose that two processes were copying up
  one file, for which overlayfs waits interruptibly. We did not reproduce it, and do not know whether the signal was our stop.
- **rmtree**, the 1 above, at a load near 600. Perhaps the thread was given no processor in its 40 turns of 1 ms.
- The IPython kernel did not start within its client's 240 s of wall time, at the same load. It was still importing.
- One capture of screen was refused, for data on a Unix connection that had not been accepted. Unread inotify events and
  semaphores never caused a refusal. A debugger that stays attached is always refused.
- **EINTR from `madvise`** is as it was: 224, 217 and 212 of 50,000 calls under 1 kHz signals without `SA_RESTART`, and none with.
  The kernel withdraws a notice that we have not received, without saying whose it was, and Linux 7.3 has no flag against that. A
  filter cannot know which memory is restored. Only tracing every thread would cure it, at 60 us a signal and no debuggers.

## Wrong guesses
- *Python's `rmtree` is safe, since it passed a few forks.* Its window is microseconds, but lazy page faults widen it.
- *ssh-agent loses its socket in a fork.* An agent of the round before removed it, 10 s after its command ended, as it does outside
  a sandbox. The script now ends its agent.
