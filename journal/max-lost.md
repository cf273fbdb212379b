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

## Tests
`TestLostTime` covers the account across a fork, a park, a pause and level 3, and the weight in the kernel.
