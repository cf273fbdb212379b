# The runtime: native processes

## Problem
A fork must answer in tens of milliseconds, an idle one may cost 2 MiB, and programs must run at their own speed. The machines
have no hardware virtualization.

## Options
Measured before building (prototypes in e86b9c4), on a shared 32-core VM with Linux 7.3 and a warm page cache. The guest is Python
with 200 MiB written. Rows come from separate runs, so trust the orders of magnitude.

| | Restore to first answer | Memory per fork | Cost to programs |
|---|---|---|---|
| Native processes (kept) | 2.8 ms p50, 5.4 p99, with six namespaces and no disk, cgroup or store | 0.8 MiB | see `memory-mapping.md` |
| gVisor, systrap | 87 ms; 467 with 16 at once | 231 MiB | Python start 1.7x, gcc 2.6x, `git status` 12x |
| gVisor with a copy-on-write patch | 41 ms; 120 with 16 at once | 21 MiB | not measured again |
| CRIU 3.17 | does not start: it rejects this kernel's vDSO | | |
| QEMU, emulated | not measured | not measured | shell loop 12x, process start 6x |

The price of native processes is a shared kernel, and that we must capture every kind of its state ourselves
(`docs/process-state.md`).

## How
Capture stops every thread with ptrace, and has each run a table of system calls in a page of ours. Restore clones the tree from
the sandbox's init with chosen pids, and runs such tables in the clones. There is no exec and no helper binary.

## What went wrong, or would have
- **A breakpoint cannot end a table.** The prototype used `int3`, but the kernel resets the handler of a SIGTRAP that is blocked
  or ignored. A table now ends by sending itself a signal that is not pending, which the tracer swallows.
- **Attaching hung beside an exec.** A test that execs from threads hung in its second run. PTRACE_SEIZE waits for an exec,
  and the exec waits for the tracer to reap its sibling threads. A timer now reaps while we attach (e31ccb9), and the hang has not
  come back.
- **Parents stop before children**, because the parent of a `vfork` cannot stop until its child has gone on.
- **A stop makes `epoll_wait` fail, and the kernel does not say when a sleep ends.** Restarting with the whole timeout means that a
  sandbox captured often never times out. The scheduler does say when a thread last ran (`se.exec_start`), on a per-CPU clock
  that we read by running there. A restored `poll` or `nanosleep` is entered with what is left and interrupted at once, which
  leaves the kernel a restart block and the program its own arguments.
- **A stop cuts a blocking write short**, and unbuffered Python drops the rest. The thread now finishes the call in a 27-byte stub
  (1f10801).
- **Our calls bypass seccomp, through an instruction that the program owns.** Another thread could swap it, so we check each
  call at its entry and kill a thread that makes another.

## Figures
The machine was shared and its load average above 100, so these say little. Restoring bash and Python with a 128 MiB heap
(`BenchmarkRestore`, 100 runs) took 13 ms on average. The tenth percentiles of its steps add up to about 4 ms; the largest are
cloning (0.7), mapping (0.3 a process) and copying (0.25 a process). That misses the prototype's 2.8 ms for one process.

## Torture
At 1a06849, `go test ./internal/process -run RealPrograms -torture N` (since moved to [the cluster](programs.md)) lets each program run for up to 60 ms, captures it, kills it and restores
it, until it ends; half of the moves go through the vDSO proxy. Its output must be that of an undisturbed run. These are real jails
and lazyfs over a shared overlay, so the disk is not captured. Runs at 1f10801 and 7a7df80:

| node | bash pipelines | go | make -j | IPython, numpy | Python pools | pip | JVM | pytest, sqlite | npm | All |
|---|---|---|---|---|---|---|---|---|---|---|
| 3,749 | 1,368 | 1,312 | 974 | 715 | 638 | 502 | 442 | 185 | 168 | **10,053** |

No move failed and no output differed. Four longer runs (JVM, node, IPython, Python pools) were cut off by the time limit that we
gave them, while still moving, and are not counted. A program moved this often runs many times slower, as it faults its memory in
again each time.
