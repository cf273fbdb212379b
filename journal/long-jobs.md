# Long jobs keep the idle cores

This overturns the quota (the "pen") of [hogs.md](hogs.md).

## Problem
A sandbox that had computed for some seconds was held to an eighth of the cores whenever its host had served another within a minute. Nearly every real
build or test suite meets that, so a model's score could depend on its neighbours: a command with a timeout passes alone and fails in company.
[hogs.md](hogs.md) says that a low weight alone does not protect neighbours, so something had to be shown to.

## Options
`BenchmarkLongJobs` gives each of 8 otherwise idle cores 12 s of work in one sandbox, while a neighbour on the same host is parked, resumed, called, snapshotted and
forked in a loop. The variants ran in turn. Each cell is one run: the neighbour's p50 in ms beside the build, and in brackets just before it.

| | The build, s | A command | Resume from parked | Snapshot | Fork 4 | Fork 4, p99 |
|---|---|---|---|---|---|---|
| 1. Quota | 57.9 | 5.4 (5.1) | 9.4 (8.8) | 10.8 (10.4) | 15.2 (13.2) | 27 (19) |
| 2. Idle class | 14.6 | 7.6 (6.3) | 13.9 (10.4) | 15.4 (11.4) | 24.1 (15.7) | 37 (26) |
| | 14.3 | 6.4 (5.9) | 12.1 (10.9) | 13.8 (11.7) | 21.7 (16.0) | 49 (23) |
| | 14.3 | 6.1 (4.5) | 12.1 (8.2) | 13.0 (8.9) | 21.1 (12.1) | 35 (17) |
| 3. And the host first | 14.5 | 7.0 (7.7) | 13.1 (13.4) | 14.4 (14.0) | 22.1 (20.0) | 40 (33) |
| | 14.2 | 6.9 (5.5) | 13.3 (9.8) | 14.5 (10.7) | 23.8 (14.2) | 42 (19) |
| | 14.8 | 7.4 (7.2) | 14.4 (12.0) | 16.2 (13.9) | 24.8 (18.3) | 38 (25) |

A second run of the quota took 79 s, but other work shared its first seconds. A p99 here is about the worst of 80 samples.

1. **The quota**, as at 82fd3f2.
2. **The kernel's idle class, and no quota** (chosen). A long job's group gives way at once to other sandboxes, and has every core that they leave.
3. **The same, and all sandboxes give way at once to the host's own threads** while there is a long job. The idle class acts only among siblings, and a
   call is mostly the host's work, so we expected this to win back what the quota had. It is the part of hogs.md's "what to try next" that also works on cgroup v2,
   and needs no process to be moved. **It gained nothing**, and was taken out (461be7b).

Not built: a quota only while a neighbour's call is under way. A call can be a `sleep` or a server, so that would still withhold idle cores.

## What protects neighbours now
The idle class; the short queue at the disk for heavy writers; slowed floods of output; and a tiny quota for a fork bomb, which is the only quota left. A host no longer raises its own
weight against other hosts on its machine: that helped only in tests, where hosts share one.

## Costs
Beside a build that takes every core, a neighbour's calls are slower than under the quota, by the figures above. That is the price of a build that is four times quicker.
A host that is flat out was not measured again: hogs.md found that the quota did nothing there.
