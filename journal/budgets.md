# Budgets of counts and of shape

## Problem
Between 4cffd5c6 and 7865d2df an idle host's system calls rose from 550 to 1,030 a second, an idle cluster's reads of etcd from 22 to 120, and a command's
system calls from 119 to 185. No test noticed. The timings of [0.2.0](runs/cost-of-0.2.0.md) could not have: the CPU time of one start varies twofold on our machines.
In the same span `Ledger` grew from 115 methods to 212.

## Options
| | Result |
|---|---|
| Times, or CPU time | Not built. A start took 12 to 25 ms of CPU on one build. |
| Instructions, from the processor's counters | Not built. A virtual machine may have no counters. |
| `strace -c` | Not built. The daemon traces processes itself, and a tracer changes its timing. |
| **Counts: a tracepoint for system calls, Go's count of allocations, etcd's own metrics, and a store in the test's process** | Built, as `TestCounts`. |

The test pins itself to two cores, as a host sizes its pools by them. It leaves out the system calls with which Go's scheduler waits, and takes the idle rate off each operation's count.
It counts the warden, the daemon and lazyfs, and not the sandboxes' own processes or the zygote.

## The spread
These are the lowest and the highest result of six runs on three builds of one day. Each ran on two cores that it shared with four or five other clusters, at a machine's load of 100 to 275.

| | Host's system calls | Host's allocations | etcd's requests | The store's requests |
|---|---|---|---|---|
| An idle host, a second | 1,247 to 1,262 | 2,209 to 2,655 | 27 to 30 | 1.37 to 2.13 |
| An idle sandbox, a second | 13 to 16 | 16 to 31 | 0.01 to 0.05 | 0.03 to 0.04 |
| A start | 839 to 886 | 4,992 to 5,143 | 0.21 to 0.52 | 0.01 to 0.10 |
| A command | 176 to 191 | 531 to 546 | 0.00 to 0.02 | 0.00 to 0.00 |
| A snapshot | 1,682 to 1,721 | 11,854 to 12,283 | 1.07 to 2.31 | 3.38 to 4.88 |
| A pause | 1,746 to 1,801 | 10,182 to 10,360 | 0.02 to 0.24 | 0.15 to 0.21 |

## What was noisy
- **Allocations.** Go adds small allocations to its total only when a processor's cache is refilled, so a reading is off by some thousands. That is nothing to a snapshot, but
  as much as an idle sandbox's whole count. Each margin therefore has a share of a fixed noise beside its percentage. The gateway's rows are the weakest: they catch a doubling, and little less.
- **The janitor's pass,** every 30 s, adds some 35 requests to whichever window it falls in. The first form took the median of three rounds, and the second of five. The latter failed once on a sound build at a load of 275:
  a snapshot had 4.88 requests to the store, for a budget of 3.57. Noise only adds, so the test now takes the second lowest of five, and collects garbage between rounds.
  We did not find out which requests those were.

We had hoped for 5% on allocations and nothing on requests. The margins are 8% and 15%, plus the noise.

## Four causes of variation
We ran the test on an Intel Xeon, on two cores of a machine at a load of 70 to 150. It failed 3 runs of 8, each time in one row. No margin was changed.

| Row | Cause | Change |
|---|---|---|
| An idle sandbox's system calls: 7 to 8.6, where 5.6 is the most allowed | `strace` showed reads of every sandbox's `memory.oom_control`. A host makes them four times a second for 2 s after any kill for memory on the machine, and other tests were causing such kills. Our first guess, a pool that was still being refilled, was wrong. | The test runs in the last stage of CI, which that makes about 100 s longer. It also prints the number of kills. |
| An idle host's allocations: 977 to 2,509 in the rounds of one run | Go's metrics lag, as above. | They are read from the heap profile, for which Go empties the caches. The rounds of a run then had 1,366 to 1,647. |
| A command's system calls: up to 243 in a round, where 211 is the most allowed | The 32 sandboxes took turns, so all were polled as active for as long as the round lasted. | Each gets its eight commands together. Beside two busy loops a core, the rounds had 173 to 185, and 185 to 204 before (one run each). |
| A snapshot's bytes to the store: 23,200 to 29,000, and nearly the same in all rounds of a run | The parent's random addresses. Ten parents gave 24,951 to 29,360, and ten under `setarch -R` 26,899 to 27,221. | The parent runs under `setarch -R`, and the budget is what that gives. |

## A planted regression
One build had 50 more system calls in each command, one more read of etcd in each, and a loop of 400 system calls a second. It failed these five rows, and no other.

| Row | Budget | Counted |
|---|---|---|
| A command: the host's system calls | 179 ± 30 | 233 |
| A command: etcd's requests | 0 ± 0.19 | 0.97 |
| A command: etcd's bytes | 0 ± 125 | 705 |
| A command: the gateway's allocations | 207 ± 80 | 533 |
| An idle host: system calls a second | 1,262 ± 269 | 1,654 |

## Shape
`TestShape` parses the product's source. A statement in the head of an `if` is unrelated if it declares nothing, and sets nothing that the condition reads.
The next widest type has a limit too, so that methods do not just move. `make budgets` lowers these limits and never raises one.

## What they caught first
A snapshot that is taken alone went from 3.4 requests to the store to 6.9, and from 12,100 allocations to 13,900. By reading, the cause is a9c2943c, which checks that the store has the last save (OU-16).
Those requests come with each round of witnesses, so snapshots that are taken together share them. We accepted that cost for the fix of a loss, and raised the budgets.
The limits on shape were also set afresh once all the fixes had been merged, and are higher than 0.2.0 would have had: `Ledger` has 224 methods, and had 212.

## Later changes
Two budgets rose in 567c6929 with no fix to pay for them. A snapshot's bytes to the store went from 23,356 to 29,000. About 2,000 of those are the bodies of deletions in batches, and the rest is within [the spread that random addresses gave](#four-causes-of-variation).
An idle sandbox's allocations went from 4 to 15 a second, which is the middle of their spread.

`Ledger` went from 223 methods to 141 in 01bd3e5a. Its connection, etcd's space, idempotency keys, the store's guard, uploads and accounts became types of their own, in named fields.
As with [the parts of a sandbox](parts-of-a-sandbox.md), a program on `go/types` made the move. `Host` still has 194.
