# The Go runtime on a host of one core

## The problem
Go's monitor thread takes a processor away from a goroutine that has blocked in a system call. While any thread is in one, it sleeps for 20 µs at a time, and on one core each of its wake-ups preempts real work.
It had 2.1 of a resume's 49 ms by itself, beside the switches and cold caches that it causes.

## What was tried
The rig resumed 64 sandboxes of `breadth` on one core, without a cluster. The machine was busy, so the figures are CPU time over that of the sandboxes' own cgroups, which no arm changes. Each is one run.

| | The daemon in a resume | In a fork | In a call | lazyfs in a resume |
|---|---|---|---|---|
| As it was | 2.11, 2.23, 1.94 | 1.75, 1.74, 1.75 | 0.68, 0.62, 0.65 | 0.47, 0.42, 0.36 |
| `GOMAXPROCS=2` | 1.94 | 1.70 | 0.63 | 0.51 |
| `GOMAXPROCS=4` | 2.04 | 1.63 | 0.62 | 0.53 |
| `GOMAXPROCS=8` | 1.93 | 1.67 | 0.72 | 0.53 |
| 300 µs of timer slack for that thread | 1.95, 1.81 | 1.50, 1.52 | 0.52, 0.52 | 0.40, 0.34 |
| 1 ms of slack, and `GOMAXPROCS=2` | 1.71, 1.76 | 1.49, 1.54 | 0.53, 0.54 | 0.36, 0.32 |
| 1 ms of slack, and `GOMAXPROCS=4` | 1.76, 1.90 | 1.48, 1.58 | 0.58, 0.62 | 0.33, 0.38 |

For lazyfs, compare only the last two figures of the first row with the rows that have slack. The others are from before it had fewer lookups.

*Our wrong guess* was that a second processor would be the gain. It is the slack, and the second processor only keeps goroutines from waiting for the slower monitor.

## The choice
The warden of a one-core host starts the daemon and lazyfs with 250 µs of slack and three processors, which also [shorten its standstills](standstills.md). The slack is for the whole process: the monitor thread has no name, and the threads that it starts would inherit its slack anyway.
A tracer sleeps for microseconds, so it sets the usual slack for its own thread, and the zygote sets it for sandboxes.
