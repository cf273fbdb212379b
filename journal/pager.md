# The pager

This overturns [memory-mapping.md](memory-mapping.md) and [packed-memory.md](packed-memory.md).

## Problem
Restored memory was private mappings of lazyfs files, and offloading was a capture whose pages were mapped back over the heap, one mapping for each
run. On a full host that cost 5 core-seconds a GB and 3 million mappings, and made a small snapshot stop a sandbox for 60 to 130 ms. With offloading off
and memory to spare the job took 1.31 times its floor, and with it up to 7.7 times. A study with prototypes recommended userfaultfd over tmpfs, with deltas.

## Design
Package `pager` has the invariants. A family's base is a sparse tmpfs file, and each large area is one private mapping of it. A table has 4 bytes for each
page. An offload compares written pages with the base: an equal one costs nothing, one within 256 bytes becomes a delta, and the rest go raw to a file.
A capture reads offloaded pages from the table after the sandbox has been thawed.

Where this departs from the study, and why:

| The study | Here | Why |
|---|---|---|
| An offload copies while the process runs | It is stopped throughout, and gives way to a call between windows | The kernel reports a discard before it carries it out. A copy made in between would bring the old bytes back. |
| Memory that was never restored is moved onto a file | It stays anonymous, and is registered where it is | Nothing is remapped, and `MADV_FREE` keeps working. |
| No seccomp listener | It stays, for `mremap`, `MADV_FREE`, `MADV_WIPEONFORK` and `ptrace` | See below. `MADV_DONTNEED`, the common one, no longer goes through it. |
| Programs' data is left alone | A large segment is paged, and a discarded page is read from its file | Python has over 1 MiB there, and an idle fork may take 2 MiB in all. |
| One file of slots for the host | One for each sandbox, swept from the tables | No reference counts, and closing it frees everything. Each slot has a checksum. |
| Huge pages for dense bases | For dense windows | Added [later](pager-cost.md). |
| The ninth fault brings in the area | The third in a window brings in the window; twelve windows, or eight faults that climb, the area | Python's first answer alone takes more than nine faults. These numbers were reasoned, and not tuned. |

A process with less than 512 KiB to page, such as a shell, is copied and has no userfaultfd.

## The wrong guess: following mremap by its events
The study says that userfaultfd's events keep the table right. For `mremap` in a threaded program they do not. A thread sends its event after it has
released the address space, so another can move memory into the range that it vacated, and be heard of first. Growth in place sends no event at all.

- Applying events as they came lost pages in 3 runs of 3 of `moves_in_threads`.
- Collecting events until the address space was quiet, and working out their order, lost pages in 1 run of 120 (7691dfb). No rule can be exact: after one thread
  has grown over a range that another has vacated, two different histories give the same events.
- So the filter reports `mremap`, as it did before. With one thread, or memory that is not paged, the call goes through. Otherwise we stop the other threads and
  make the call, which copies nothing and took about 1.7 ms on a very busy machine. That lost nothing in 800 runs, of which 6 met an `ENOMEM` of ours that has since been fixed.

The price is that `mremap` can still fail with `EINTR`, which we had hoped to be rid of. `realloc` allows for that, and nothing allows for lost pages.

## The study's seven traps
| Trap | What is done | Test |
|---|---|---|
| `MADV_FREE` fails, yet sends an event | We make it as `MADV_DONTNEED` for anonymous memory, and answer `EINVAL` for a segment | `memory.c`: `discard`, `discard_segment` |
| `MADV_WIPEONFORK` fails | The range is first made plain memory | `wipe_on_fork` |
| The last descriptor closes | The warden holds every one | `TestNoProgramReadsAStalePageWhenThePagerDies`, whose programs read stale bytes without that |
| Debuggers get `EIO` | Attaching brings every page in | `paging.c`: `debugger`; `TestGdbReadsOffloadedMemory` |
| An exiting thread cannot fault | Its id word and robust mutexes stay present | `exiting_thread` |
| `UFFDIO_ZEROPAGE` fails for ever | The protection is lifted first | `signals` |
| No `userfaultfd()` in a user namespace | The device is passed in for one call | every one |

Four more turned up. The kernel hands out faults before events, and refuses pages while an event waits, so with a short read a JVM's threads hid an
event for ever (`events_among_faults`). The kernel cannot wait for the word of a mutex that inherits priority, so a waiter's page stays present (`inheriting_mutex`).
 A fork's event does not name the child, so a capture finds a process's userfaultfd by which one can register its scratch page. And a
thread that waits for a page looks like one that sleeps in its system call, so `Idle` now asks where it waits.

## Reading ahead passed the ceiling
In `make faults`, a host's sandboxes once held 597 MiB where 544 is the most allowed. Freezing them, or taking their cores, does not stop the pager, which
went by a reading of their memory that could be many milliseconds old. That is the likely cause, and was not proved. It now counts what it has
given and is giving, and takes at most half of the room between two readings.

## What the daemon pays for
An attack review took a host down from one sandbox of 128 MiB in three ways. 900 threads each sent a notice whose plan read a list of 60,000 mappings; a sandbox's
notices are now planned one at a time. A process grew its heap to 16 TiB and read a byte in every 2 MiB, and the kernel charged the daemon for the page tables behind
those zeros. And each fork copied a table of 55,000 regions. The last two now count against a limit of an eighth of the sandbox's memory, past which it ends as
`OutOfMemory` (`overhead.go`). That bounds one sandbox, and not a dozen that act together. Each has a test, which fails without its fix (`PageTablesAreLimited`, `overhead_test.go`).

## What mremap's event leaves out
The event names the pages that moved, and not the addresses that were added. We took those to be zero and unknown to the table, which was wrong twice. A fork's child
inherits entries for what `MADV_DONTFORK` kept from it, and showed them when it grew over the hole. A program's data should grow into more of its file.
We could have had the filter report `MADV_DONTFORK`, but that is one more call that can fail with `EINTR`. Instead, when a mapping grows while some child's table is
unchecked, or a segment is involved, we make the call ourselves and then correct the table (`remap.go`; `grows_over_unforked`, `data_grows`, `data_left_behind`).

## What the kernel leaves no cure for
Each try was a small C program, on Linux 7.3.

**`EINTR` from calls that the host answers.** 50,000 `sysinfo` calls under 1,000 signals a second, on a busy machine.

| Try | Result |
|---|---|
| A receiver that blocks, as ours do | 106, 85 and 72 fail |
| A receiver that spins, to shorten the gap | 267, 167 and 277 fail: worse, since it loses the kernel's direct hand-over |
| `SECCOMP_RET_TRAP` to a handler | None fails, but a thread that has its signals blocked is killed |
| Making the call again at its site | None fails. **Built**, in the stubs (`answered_calls`), so it helps only a process that has been captured |

A complete cure would report only calls that come from stubs, and give stubs to every paged process. But an `mremap` from generated code, or from a library that is loaded
later, would then go unreported and could lose pages. An error that does nothing is the lesser harm.

**`EFAULT` from futexes.** The kernel faults the word in by a way that may not wait, and the userfaultfd hears nothing. Without `FUTEX_PRIVATE_FLAG` both `WAKE_OP` and
`TRYLOCK_PI` work, as the lookup of the key does wait; but we cannot clear that flag in a call. Touching the word first works too. To do that for the program the filter would have to report
every such call, in every sandbox, and they could then fail with `EINTR`, which for a wake-up is worse.

**`EIO` from `/proc/PID/mem`.** The userfaultfd hears nothing. To bring the pages in first we would have to hold up the `open`. fanotify refuses permission events on that
file (`EINVAL`). inotify reports the `open`, but a read that follows at once has failed by then.

## What is left open
- A fork's descriptor reaches the warden some microseconds after the child may run, and if the warden itself is killed the descriptors close as the
  sandboxes die. A program can then read a stale page. Nothing that it computes gets out, since output, connections and saves all pass through the dead daemon.
- The pager's time is the daemon's, so a program that faults or discards in a loop uses cores that are not counted against it.
- Siblings forked from a rollout each get their own copy of that rollout's changed pages, unless those are over three quarters of an area.
- The plain-file fallback was not built, and so not compared.

## Measurements
These are from before [its cost was cut](pager-cost.md).

The job at a quarter of its size: 12 tasks, 4 GiB, one node of 8 cores, a directory as the store, seed 50669080, no probes. In the order in which they ran.
No run had a wrong answer or a failed rollout. The floor of 1.9 s is from a faster machine, so no ratio is given.

| | Group wait p50; p99, s | Pause; resume all, s | Hosts' CPU, s |
|---|---|---|---|
| 82fd3f2 | 4.3; 28.5 | 10.4; 38.3 | 796 |
| The pager, under the old resource control | 3.8; 5.1 | 12.1; 5.8 | 718 |
| 82fd3f2 | 6.7; 31.9 | 20.8; 34.8 | 911 |
| The pager, under the first form of the policy | 5.5; 7.2 | 12.9; 8.3 | 839 |
| The policy without the pager | 10.0; 12.9 | 12.1; 9.7 | 991 |
| The pager and the policy | 7.4; 9.7 | 14.8; 7.9 | 857 |
| 82fd3f2 | 5.3; 30.8 | 16.5; 26.1 | 823 |
| The pager and the policy | 7.2; 8.9 | 14.5; 8.4 | 875 |

| 82fd3f2 | 9.9; 38.7 | 18.2; 39.3 | 1,026 |
| The pager and the policy, as merged | 13.0; 15.5 | 19.0; 10.6 | 936 |

The node's speed drifted by a factor of two, and the builds with the pager differ in small fixes, so compare neighbours only. Resuming is three to four
times as quick. Group wait p99 is under half of 82fd3f2's, whose p99 is the one group that spans its slow resume. **The median group is slower than at
82fd3f2 in all three pairs with the final policy**, and CPU time is no lower. Against the policy alone the pager gained a quarter, in one run each.
Most of the wait is commands queueing for the eight cores: 280 s in all before the pause, in one run. The pager's goroutines took about a fifth of a core, in one profile early in a run.
Preparing a task, in which nothing is paged, also went from 14 or 15 s to 19 or 20, so part of the loss lies elsewhere. It has not been found.

One Python with a heap of 128 MiB, on the same node. Means of 20, in ms, from three alternating runs of the benchmarks in package `process`.

| | 82fd3f2 | The pager |
|---|---|---|
| Stop for a snapshot of 256 pages, never restored | 14, 18, 15 | 21, 15, 13 |
| The same after an offload of 6,500 pages | 120, 99, 95 | 47, 35, 34 |
| Fork until answered, unchanged | 18, 24, 14 | 23, 37, 18 |
| Fork until answered, 4,096 pages changed | 43, 51, 40 | 19, 32, 19 |
| Resume until answered, unchanged | 17, 22, 10 | 17, 22, 14 |
| Resume until answered, 4,096 pages changed | 48, 39, 38 | 32, 26, 26 |

The bar of 10 ms for the stop is missed, and where the 35 ms go has not been looked at. A plain fork answers 4 to 12 ms later than it did, since its first
faults are now round trips. Mapping the working set during the restore is the thing to try. Full size, `breadth` and real programs under pressure have not been timed.
