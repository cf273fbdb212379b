# Programs' own timers, and a reader that never ends

**Ids.** CHK-21, CHK-22 and CHK-23, which [the meter](one-meter.md#what-is-left) left.

## A timer that fires for neighbours or a cold host (CHK-21)
With eight sandboxes on one core, 0.8 s of work under `timeout 4` ended with 124, and under `signal.alarm(4)` in its handler. Each had reported 3.5 s as lost, and neither was `Interrupted`.

| Option | What it gets wrong |
|---|---|
| Interrupt for a timer that falls due, as for a slow store | Every runtime with a ticker is interrupted on every busy host, and `timeout 3 cat cold` earns the excuse. |
| Interrupt only commands that fail | Failures are run again and successes are not, which raises the reward on busy hosts. |
| Stop the sandbox's clocks | Writing `timens_offsets` gives `EACCES` once a process is in the namespace (tried on Linux 7.3). A new namespace takes a capture, and could only put back a clock that the program has already read. |
| **Put the timer off** | It works only for a timer that sends a signal. |

A timer may always fire late. So each time that a sandbox has lost another 0.2 s, its processes with a POSIX timer or a handler of `SIGALRM` are asked for their timers, at most once a second.
One that is due within 3 s is set again, later by what the sandbox has lost since we first saw it (`process/timer_delay.go`). That gives a right answer and no excuse: a spinner under `timeout 1` still ends with 124.
A sandbox that loses no time costs nothing, and timers that repeat or are far off are never changed.

**What is left, with no cure.** A program that reads the clock sees the time that has passed. Python's `subprocess.run(timeout=)` and `go test -timeout` do, so waking them late would not help.
From outside, such a wait is the same system call as a ticker's, and a `sleep` before a `kill` the same as one in a poll.

**What is left, as its cure costs more.** An alarm with no handler shows nowhere in `/proc`, so we would have to stop every process of a busy host each second, and [a stop can be noticed](a-stop-ends-a-call.md).
In a process with threads, another could set the timer between our reading and our setting it, unless we stopped them all; every Go program has a handler. A process that is never found running or asleep cannot be asked.
A timer that was put off can also fire after a `sleep` that was meant to outlast it.

## An excuse from endless cold reads (CHK-22)
Loading stopped a deadline for a minute, and a command that then timed out was `Interrupted`. Scoring it there would score a large cold read instead.

The two differ in bytes: a cold host costs a sandbox one read of what it has inherited. So the store now stops a deadline until the command has had twice that, and for a minute at least.
After that its waits are its own, and it ends as `CommandTimeout`. A large read, which was `Interrupted`, now ends well. Each second of waiting counts as at least 4 MiB, so that a slow reader ends too.

**What is left, with no cure.** `reader & sleep 4` passes a timeout of 2. Its threads wait in the same places as those of a client that polls a cold server, which must not be scored.
The time is bounded as above, and it is no excuse.

## `Interrupted` in the main job (CHK-23)
Its rollouts set no timer. But grading runs `sort`, which has a handler of `SIGALRM` (`SigCgt` is `17807001`). A process with a handler was asked only if a thread of it slept, and within 100 ms.
After two looks with no answer it had a timer "in doubt". On a saturated host, waiting for a core was enough for that. `TestAHandlerOfAlarmsIsNoTimer` gives the same words as the run did.

Now a running process is asked too, the limit is a second, and doubt begins only after a second without an answer. An alarm that is pending counts at once.
The run logged no process, so that `sort` was the one is an inference.

## Tests
`TestAProgramsAlarmWaitsForCoresThatNeighboursHad`, `TestAHandlerOfAlarmsIsNoTimer` and `TestOnlyFetchingItsDataOverAndOverUsesUpADeadline`.
[test_sharing.py](../sdk/python/tests/bugs/test_sharing.py) has the cold host, and a marked test of each part that has no cure.
