# Starts on a host of one core

**The problem.** The storm and the resume are bound by the hosts' cores ([the fleet's table](runs/fleet-table.md)). The aim is 28 ms of CPU for a cold fork with its answer, and a resume of 830 sandboxes in 42 s.
A first attempt kept nothing. The second is under [What was kept](#what-was-kept).

## Where it goes
This is one run of `scripts/slice.py --hosts 1 --perf` at def45ebd, with 846 sandboxes, on a busy machine. It is from before the meter and the governor left resting sandboxes alone. The storm took 3.9 s and the resume 77.

| ms of CPU for each sandbox | Cold fork | Resume |
|---|---|---|
| All | 45.9 | 81.6 |
| The daemon; lazyfs | 25.2; 3.0 | 53.4; 10.8 |
| Init, which builds the jail and makes the restore's calls | 8.6 | 8.3 |
| The programs' first answer | 8.5 | 8.0 |
| *Within the daemon and lazyfs:* polling | 3.5 | 15.1 |
| Go's monitor thread, and its scheduler | 3.3 | 5.1 |
| Go's collector, and growing stacks | 1.6 | 4.9 |
| Making an upper layer | 1.9 | 2.8 |
| The tracer | 3.7 | 3.8 |
| Rehearsing lookups | | 1.4, and some of lazyfs's |

The profile is flat. Polling aside, no part is over a tenth, so 28 ms needs about six separate changes.

## The first attempt
One host was restarted for each arm, and ran a storm of 80 forks and then a resume and a pause of 128 sandboxes. The machine was busy, and equal runs differ by 10% or more. There are fewer than three runs of each, so none is a result.

| ms of CPU for each sandbox | Fork | Resume | Pause |
|---|---|---|---|
| As it is | 46.9, 43.3 | 64.1, 68.7 | 62.0, 63.4 |
| Go's monitor thread under `SCHED_BATCH` | 45.2, 43.6 | 56.7, 59.5 | 53.2, 60.4 |
| That thread with 500 µs of timer slack | 50.3 | 61.4 | 58.4 |
| `GOMAXPROCS=2` | 51.7 | 55.5 | 55.2 |
| A reserve of jails and disks, first version | 50.1, 58.9 | 69.0, 80.6 | 62.8, 59.7 |

**The Go runtime on one core** is the most promising. Its monitor wakes every 20 µs, preempts a thread in a system call, and hands that thread's work to another. With a second idle processor it does not.
`SCHED_BATCH` has the same effect, but the threads that the monitor starts inherit it, and the thread can be found only by its place in a list. So measure `GOMAXPROCS=2` first, in `warden.spawn`.

**A reserve** ("jail, disk: a reserve that is filled between bursts"; taken out). Jails and upper layers are about 7 ms of a start, and a host of one core keeps only 16 ready. The reserve keeps up to 96, and makes them between bursts. That moves the cost and does not remove it.
*Our wrong guess* was that 300 ms without a start means a lull. A storm's starts alternate with their answers, and the profile showed the reserve being filled all through it. The committed version also waits until the daemon is nearly idle. It was never measured, and only its own unit test has run.

**No rehearsal in a resumed batch** ("sandbox: a resumed batch rehearses no lookups on full cores"; taken out). It should save 1.4 ms or more of a resume. It was never measured.

## What was kept
A profile of the kernel and of user space together is as flat as that of Go alone: no function has 7%, and the largest is the context switch. But much of the work was done once for each sandbox where once for each family would do.
Siblings read their inherited files through one attachment, so they are saved with the same hints. They also have the same `/dev`, the same bases of memory and the same call sites in their libraries.

Two rigs were used, both on a busy machine. The small one resumed four families of 16 on one core, with no cluster and no store. Equal runs differed by a third in CPU time, but by about 5% in its ratio to the sandboxes' own, so that ratio is given.
The other is the slice under `perf`, with the old and the new build side by side. **Each figure is of one run.**

| Change | What it gains by itself | Rig |
|---|---|---|
| Siblings follow their hints for files once, and only the first rehearses lookups | 51 lookups become 32. All CPU, over the sandboxes': 3.60 to 3.36. | Small |
| `/dev` is a layer that siblings share | 32 lookups become 20, and 5 listings 3. 3.36 to 3.23. | Small |
| [Timer slack for Go's monitor thread](go-on-one-core.md) | 13% of the daemon in a fork, and 7 to 13% in a resume | Small |
| [The disks of paused sandboxes are kept](reserve.md) | Making upper layers: 4.1 ms to 0.4 | Slice |
| The governor's closest watch is slowed where a core has hundreds of sandboxes | The governor: 6.6 ms to 3.7 | Slice |
| Siblings share the fetch of inherited memory, and equal findings of call sites | The daemon, over the sandboxes: 1.76 to 1.55. Garbage: 1,235 KiB to 873. In the profile the first is 0.6 ms and the second 0.15, without their garbage. | Small |
| Siblings unpack inherited chunks once | Not measured alone. Unpacking for copied pages was 1.3 ms. | |
| The machine's free memory is read as often as its cost allows | Not measured alone. It was 0.9 ms of a resume and 1.6 of a fork: `/proc/meminfo` visits every loop device. | |
| The warden does not poll the socket between the daemon and lazyfs | Not measured alone. Each message woke it, for 0.5 ms of a resume. | |

The first five together took the slice from 96.7 to 78.9 ms for a resume, from 72.8 to 58.6 for a cold fork and from 18.2 to 16.4 for a call, while the machine's load was about 100.

## The bars, on an idle machine
These are three rounds of `scripts/slice.py --hosts 1 --until grade`, on a machine of 32 cores with under 2 s stolen. In each round the four arms ran side by side, so one kernel had 3,400 sandboxes, as in the fleet.
The machine was a quarter faster in the third round. The runs stopped before grading, and no driver logged a wrong answer or a warning.

7b7642e1 has other changes too. Among them, packs are now loaded while the core has other work, which probably explains why it is 98% busy in the resume, and no longer 88%. Compare the CPU times for this entry's part.

| | Bar | 6a4b0d52 | 7b7642e1, with the reserve turned off | 7b7642e1 | The same, after 15 idle seconds (`--also idle-paused`) |
|---|---|---|---|---|---|
| Resume, s | 42 | 75.0, 59.9, 52.5 | 45.3, 42.2, 35.2 | 41.9, 43.4, 34.1 | 45.4, 37.9, 29.3 |
| ... CPU for each, ms | | 77.7, 62.2, 54.7 | 52.8, 49.1, 40.7 | 48.8, 50.6, 39.5 | 52.2, 43.7, 34.2 |
| Storm, s | 2.5 | 3.5, 4.0, 2.9 | 4.0, 3.7, 2.6 | 2.9, 3.5, 2.6 | 2.5, 2.6, 2.2 |
| A cold fork, ms | 28 | 41.0, 48.0, 35.3 | 49.7, 45.9, 32.4 | 35.6, 42.8, 31.7 | 31.1, 32.5, 26.8 |
| Pause, s | 30 | 34.8, 35.5, 28.2 | 26.6, 28.4, 23.8 | 25.6, 29.3, 23.7 | 29.1, 29.0, 22.4 |
| ... CPU for each, ms | | 31.4, 32.7, 25.0 | 29.9, 31.7, 26.3 | 28.5, 32.8, 26.4 | 32.7, 32.7, 24.9 |
| A call, ms | 10 | 12.4, 14.2, 10.8 | 13.0, 11.4, 9.2 | 11.5, 12.6, 9.0 | 12.2, 12.0, 9.1 |
| The idle core, % | 3 | 4.4, 4.5, 3.6 | 4.0, 3.7, 3.4 | 3.8, 3.9, 3.6 | 3.9, 3.9, 3.5 |

- **A resume takes a quarter less CPU even with no reserve,** and is at about its bar. That arm stands for a host that has paused nothing, but it still has spare cgroups and loop devices that a new machine lacks.
- **Without the reserve a cold fork has gained nothing that these runs can show.** With it and idle time, it is a quarter cheaper, and that work has moved to the idle seconds: 3 to 4.6 ms for each sandbox.
- The pause meets its bar because the core waits less. Its CPU time has not changed.
- **A cold fork, the storm, a call and the idle core still miss their bars** in the median. The programs take about 6 ms of a call's 10. What is left of the idle core has not been profiled since the governor was slowed.

## What lost
- **No listing of small directories near the top** ("lazyfs: a small directory near the top is not listed for its lookups"; taken out). Three listings became five more lookups, and the CPU time was the same.
- **Growing each goroutine's stack once** ("panics: a prototype that grows a goroutine's stack once, before its work"; taken out). It saved 0.2 ms, and would leave larger stacks in goroutines that live long.
- **Two starts at a time in place of eight,** for the sake of the processor's caches. It was no better: 1.64 against 1.55.
- **A sibling's tree as a base** ([warm-branches.md](warm-branches.md)) was our first plan, and was not built once we had listed the lookups. A base cannot spare those in the root, which every tree's own layer must answer, and most of the others were in `/dev`.
- *A wrong guess:* the 290,000 changes of priority and 168,000 drops of caches on 200 hosts looked like the governor's cost. They are one or two for each sandbox, and do not show in the slice's profile. Its sampling does.

## What is left, and the roofline
This is the small rig's last profile, on a quieter core, with jails and disks from the reserve. It leaves out the store, the governor, the gateway's calls and most garbage collection.

| ms of CPU for a resume with its answer | |
|---|---|
| The programs: bash, cat and Python | 4.8 |
| Init: entering the disk, and the restore's calls | 3.6 |
| Copying pages in and mapping the base | 3.8 |
| The overlay and the rest of the start, in the daemon | 3.0 |
| lazyfs | 2.6 |
| The tracer | 2.3 |
| The command, with the stubs for its two programs | 1.5 |
| Go's runtime, the meter and the rest | 2.8 |
| All | 24.4 |

The programs are the hard limit, at a fifth. With the kernel's own work for a mount, two processes and their pages, a design that keeps jails and ptrace needs about half of this.
No remaining part is over a sixth, and each is many steps of under 0.5 ms. On the slice, the meter (3.0 ms of 83), the collector (3.4) and the governor are what grows with the host's sandboxes.

Not built:
- **Fewer superblocks,** and a jail that is used again. A host with no reserve still pays about 9 ms for a jail and a disk.
- **Taking etcd off a fork's path.** Hosts waited for etcd for under 1% of the fleet's storm, so it helps only a lone fork.
- **Timer slack on larger hosts.** It would also lengthen a sleep in Go's work stealing, and a busy machine could not show whether that delays a lone start.
