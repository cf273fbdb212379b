# An idle sandbox costs nothing

## The problem
On [the slice](slice.md), a host of one core with 846 idle sandboxes was 26% busy. The same polling took 4.9 of the 17 ms of a call, and 10 of the 74 ms of a pause.
A profile of 15 idle seconds gave these shares of the core:

| Loop | What it did for each sandbox | Share |
|---|---|---|
| The governor | Took five locks 20 times a second, read its disk twice a second, and read its memory every 3 s | 12.4% |
| The meter of lost time | Asked 20 times a second whether it had a command, and read its CPU time once a second | 4.1% |
| The memory limit | Kept a timer, and read its memory and CPU time every 2 s | 2.2% |
| The guard of storage | Read its disk twice a second | 1.3% |
| Go's scheduler and collector | Woke for all of those timers | 2.3% |

## The design
**One set of active sandboxes** (`sandbox/active.go`). A call, a capture, a wake or a change of priority makes a sandbox active at once. It comes to rest once it has neither run nor been called for a second.
Each period of rest has a number, and whoever measures a sandbox keeps the result for as long as that number stays the same. The meter walks only the active ones.

**A resting sandbox that runs by itself is found by subtraction.** The cgroup above all sandboxes counts their CPU time in nanoseconds. If the active ones account for all of its increase, no other has run.
Only otherwise are the resting ones read, each with one read. Either check comes as often as the meter used to look: at each tick for a sandbox with a running command, and once a second for the others.
So lost time is as exact as before. On a host of many cores the subtraction seldom comes out even, because active sandboxes run between the readings, and the host falls back to the reads.

There is one exception. While the store is slow, sandboxes with no command used to be looked at on every tick. That took a quarter of a small host's core just when it was resuming.
Those that rest are now checked at a pace that keeps the reads to a twentieth of the cores, which is every 0.4 s on the slice, and still every tick on 32 cores.

**The limit's timer stops** while a sandbox rests within its limit, and the meter starts it again.

**The governor** samples at every tick only while memory is above the mark `High`, a request waits, or memory is being freed. Otherwise it samples five times a second, and once a second while all sandboxes rest.
It keeps a resting sandbox's size on disk only while the disk has room for two seconds of writing by every core, and reads each one otherwise.

**One tick** (`sandbox/tick`). Loops sleep until the nearest of a shared series of random instants, so the process wakes once for all of them. No goroutine drives them, so a loop that hangs holds up no other.
While all sandboxes rest and none has a command, lazyfs and the disk are asked four times a second in place of twenty.

**Cheaper reads.** Finding a cgroup's file took about 50 µs with cold caches, and reading it a fraction of that. So a running sandbox keeps two descriptors, for its CPU time and its memory. Its threads are now listed by one read of `tasks`, in place of a directory for each process.

**Timers of a sandbox that is behind.** After a slow store, each late sandbox had all its threads read several times a second, for twenty times as long as it was late. They are now read again only if its CPU time has changed, or its first timer is near.
The slice's calm store does not show this, and its gain was not measured.

## Options that were not taken
| Option | Why not |
|---|---|
| A notice from the kernel when a cgroup runs | There is none. Perf events on a cgroup need a descriptor for each core. A POSIX timer on another process's CPU clock is checked only at scheduler ticks, and so misses short runs. |
| Giving the policy only the active sandboxes, and totals for the others | The policy's candidates for parks and offloads are just the idle ones. Its pass over cached samples makes no system call and takes 0.5 µs for each, so fewer passes were enough. |
| Ticks on a fixed grid with an offset for each | A program with a period of 50 ms would then be charged wrongly. The ticks are a random walk, as before. |
| Looking at a command's threads only once it is 200 ms old | `max_lost` would miss that much at the start of each command. |

## Results
These are single runs of `scripts/slice.py --hosts 1 --perf`, with 846 sandboxes, on a busy machine. The programs' own CPU time shows how much that varied.

| | 16a5dea9 | The active set and the tick | And the cheaper reads | Bar |
|---|---|---|---|---|
| The core with all idle | 25.9% | 4.2% | 4.0% | 3% |
| The core in the hold | 63% | 45% | 43% | |
| A call, ms | 17.0 | 17.5 | 12.4 | 10 |
| of which the programs and init | 6.5 | about 8.8 | 6.2 | |
| of which polling | 5.0 | 2.5 | 1.1 | |

**Both bars were missed.**
- What is left of the idle core hardly depends on the sandboxes. Go's scheduler takes a quarter of it, for 20 wake-ups a second, and the governor's one step a second takes a quarter. No other loop has a tenth.
  The first two seconds of the phase still have the end of the hold, and the other 13 had about 3% by the profile. A slower tick on an idle host would meet the bar, but would delay the first look at the next command.
- The programs take 6.2 ms of a call's 10. Of our 6.2, the answers to `exec` take 1.1, the call's own path 1.3, Go's runtime 1.0, and files 0.9. So no one change closes the gap.
- A host that is starting sandboxes is not at rest. In a resume on 200 real hosts, the governor still had 17% of the daemon's CPU and the meter 8%. By reading, a waiting request makes the governor sample the whole host at every tick, which is the next thing to change.

**A wrong guess.** The shared ticks were at first kept across changes of the clock, so a test on a set clock slept until a tick that a real one had drawn, 27 years later.
