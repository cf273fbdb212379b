# Starts on a host of one core

**The problem.** The storm and the resume are bound by the hosts' cores ([the fleet's table](runs/fleet-table.md)). The aim was 28 ms of CPU for a cold fork with its answer, and a resume of 830 sandboxes in 42 s.
**Nothing here was kept, and both aims are missed.** This entry has the profile, and what to try next.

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

## What was tried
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

## Not built
- **Resuming a family as forks plus differences.** A resume costs lazyfs 7.7 ms more than a fork, as each sandbox has a tree of its own to attach and look names up in.
- **Fewer superblocks,** and **taking etcd off a fork's path.** Hosts waited for etcd for under 1% of the fleet's storm, so the second helps only a lone fork.
