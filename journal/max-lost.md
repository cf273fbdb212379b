# One account of lost time, and a bound on it

**Ids.** CHK-21, CHK-22, CY-12, KN-13, KN-26, RE-7 and SD-13. Each stays open for a command without a bound.

## The problem
A program's own timer can fire only because the platform took time from it. `Interrupted` ruins a rollout, so the host raised it only where it could tell that the program had noticed.
Each way of telling had gaps, and each gap was a known issue. [Stopping the timers](own-timers.md) was tried earlier, and gave wrong answers of its own.

## The options
| Option | Result |
|---|---|
| One more heuristic for each gap | A read of the wall clock makes no system call, so some gaps cannot be closed. |
| Interrupt every command that loses over a second | A prototype interrupted 705 of the 925 answers of `smoke`, with 88 rollouts on two cores. |
| Interrupt only commands that fail | Failures are tried again and successes are not, which raises rewards on busy hosts. |
| **Always report the total, and interrupt past a bound that the caller sets** | Chosen. Graders set it by default, and agents' steps do not. |

The rule is `applyBound`, in `sandbox/command/lost.go`. The older heuristics are unchanged, since they raise for commands that have no bound.

## Decisions
- **The bound counts from the command's start.** The prototype bounded what the sandbox had lost since the last result, so every first grade after a preemption would have been interrupted. That figure is still reported, as `total`.
- **`total` starts again when a result is sent, and not when a command ends.** Otherwise a job that ends unobserved would swallow the report.
- **A job's wait for its caller counts for the other commands too** (CY-12). It has a separate account in the meter, because a hold on the sandbox's existing account would have changed which jobs get marked.
- **Time that a park or a resume hides from the monotonic clock still counts.** The wall clock has run on, and KN-13 is about exactly that.
- **A bounded command in a fork is charged the snapshot's age,** for the same reason. A host also cannot tell a rollback from a resume after a lost host, as both start from the sandbox's own snapshot. Other commands are not charged, or each fork of an old snapshot would report days.
- **Below level 4 a bound cannot be saved.** Refusing bounds there would have broken every provider's grader during an upgrade. So the bound works, and the saved copy of a running command is interrupted.
- **A repeated key brings its own bound,** also to a result that has ended. Refusing the repeat would have needed the bound among the saved notes of a key.
- **The new times have JSON names that end in `Micros`.** The Python SDK of 0.2.0 adds up every field of `Stalled` that ends in `Us`, and would have counted each loss three times. Our first names had that fault.

## The CPU weight
A bound alone would interrupt most grades on a busy host. So a sandbox has 100 times its weight while a bounded command runs, which takes the default to the highest that cgroup v2 allows.
It outranks the [long jobs' idle class](long-jobs.md), as any real test suite would fall into that after 4 s. It does not outrank the throttle on fork bombs.
The weight is the whole sandbox's, since a grader often waits for a server in the same sandbox. No quota goes with it: that would slow graders on an idle host, and quotas are unsafe before Linux 6.18.

These are three runs each on one host with two cores, on a machine that was busy with other work. The figures are the seconds lost, and a star marks an `Interrupted` grader or a neighbour that timed out.
The runaway is a grader with eight spinning threads, and its neighbour has no bound.

| | 10 times | 30 times | 100 times |
|---|---|---|---|
| A grader with 0.8 s of work, beside 24 spinners | 0.87, 0.89, 2.0\* | 0.20, 0.41, 0.67 | 0.05, 0.11, 0.24 |
| One with 4 s, beside 5 | 0.13, 0.22, 0.35 | 0, 0.05, 0.31 | 0, 0, 0 |
| One with two threads of 3 s, beside 5 | 1.7\*, 4.8\*, 4.9\* | 0.65, 0.90, 1.9\* | 0.19, 1.3\*, 1.7\* |
| A runaway's neighbour, with 0.08 s under `timeout 2` | 0.33, 0.34, 0.57 | 0.91, 1.3, 1.8 | 2.0\*, 2.2\*, 2.4\* |
| The same with 0.8 s under `timeout 4` | 2.3, 2.5, 3.6\* | 3.7\*, 3.8\*, 3.9\* | 4.2\*, 4.3\*, 4.3\* |

No one factor suits both, and the first version had 100 throughout. A neighbour's timeout is the worse failure, because it is scored, while an interrupted grade is tried again.
The harm also depends on the host: the kernel spreads a weight over the cores in use, so on 32 cores a runaway at 100 times has only three times a neighbour's weight on each.
So short work keeps 100, and a long job gets five times the host's cores, up to 100. A neighbour then keeps a sixth of a core, after the first 4 s of the runaway's CPU time.
Measured from then on, the neighbour's 0.08 s lost 0.13 to 0.75 s and passed each time. Its 0.8 s still timed out in two runs of three, as a sixth of a core is too little for that limit.
**The cost:** a long grader that needs every core of a small, saturated host is usually interrupted. Hosts with more cores were not measured.

## Graders beside each other
We had assumed that the weight was enough. But a group's rollouts are graded together, all of them have the raised weight, and [admission](admission-by-cores.md) lets six compute at once on two cores.
Waiting to start costs a bound nothing, so a bounded command now also waits until the other bounded commands leave it a core. One that may never end is counted for two minutes.
A sandbox counts as at most all cores but one, as a single solution with several endless loops otherwise stopped all grading on its host. Two such solutions still can, until their timeouts.
Counting graders by their present demand [failed for parallel suites](bugs/graders-interrupt-each-other.md), so each now reserves its `cpus`.
A command does not wait for a bounded one in its own sandbox, which may be waiting for it: that had made the first time out, and be scored.
This is how many graders passed the default bound, on the same host. Each had 0.8 s of work under `timeout 4`, and none with a bound was ever scored wrongly.

| Case | With the weight alone | With the queue too |
|---|---|---|
| One at a time, on an idle host | 10 of 10 | 10 of 10 |
| One at a time, with the caches emptied (a local store) | 10 of 10 | 10 of 10 |
| One at a time, beside 24 spinners | 8 of 8 | 8 of 8 |
| 16 at once, on an idle host | 8 of 32 | 32 of 32 |
| 16 at once, beside 24 spinners | 7 of 32 | 32 of 32 |

Without a bound, 13 of 16 such graders beside the spinners ended with 124, and that was scored.

## Tests
`TestLostTime` covers the account across a fork, a park, a pause and level 3, and the weight in the kernel.
