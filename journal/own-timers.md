# Programs' own timers, and a reader that never ends

**Ids.** CHK-21, CHK-22 and CHK-23, which [the meter](one-meter.md#what-is-left) left.

## A timer that fires for neighbours or a cold host (CHK-21)
With eight sandboxes on one core, 0.8 s of work under `timeout 4` ended with 124, and under `signal.alarm(4)` in its handler. Each had reported 3.5 s as lost, and neither was `Interrupted`.

| Option | What it gets wrong |
|---|---|
| Interrupt for a timer that falls due, as for a slow store | Every runtime with a ticker is interrupted on every busy host, and `timeout 3 cat cold` earns the excuse. |
| Interrupt only commands that fail | Failures are run again and successes are not, which raises the reward on busy hosts. |
| Stop the sandbox's clocks | Writing `timens_offsets` gives `EACCES` once a process is in the namespace (tried on Linux 7.3). A new namespace takes a capture, and could only put back a clock that the program has already read. |
| Put the timer off by the time lost (408ec1ab, taken out) | It changes the order of a program's timers, which no kernel does. |
| **Score it, as a container would** | The reward depends on the host. |

**Putting timers off was built, and was worse.** Each time that a sandbox had lost 0.2 s, its processes were asked for their timers, and one that was due within 3 s was set again, later by what had been lost.
Both graders above then passed, so did `timeout 3 cat` of cold files that took over 4 s, and a spinner still ended with 124. We had reasoned that a timer may always fire late.
But the clock and the sleeps ran on. An independent check got 6 wrong answers of 9 on a busy host, and none outside a sandbox: `timeout 2 sleep 3` ended with 0, and `alarm(2)` missed `sleep(5)`.
`alarm(2)` also missed a loop that runs for 3 s by the clock, as tests of timeouts do. That can raise a reward.

**So there is no cure.** When the alarm is due, three programs look the same: one that needs a little more CPU, one that runs until a time on the clock, and one that never ends.
The clock is read with no system call. Only a later alarm is right for the first, only a punctual one for the second, and an excuse rewards the third.

A caller can choose the excuse, though: see [`max_lost`](max-lost.md), which graders use.

An alarm with no handler shows nowhere in `/proc`. To find it before Linux 6.15 we would have to stop every process of a sandbox that is behind, and [a stop can be noticed](a-stop-ends-a-call.md).

## An excuse from endless cold reads (CHK-22)
Loading stopped a deadline for a minute, and a command that then timed out was `Interrupted`. Scoring it there would score a large cold read instead.

The two differ in bytes: a cold host costs a sandbox one read of what it has inherited. So the store now stops a deadline until the command has had twice that, and for a minute at least.
After that its waits are its own, and it ends as `CommandTimeout`. A large read is no longer `Interrupted`. Both are tested on a set clock. Each second of waiting counts as at least 4 MiB, so that a slow reader ends too.

**What is left, with no cure.** `reader & sleep 4` passes a timeout of 2. Its threads wait in the same places as those of a client that polls a cold server, which must not be scored.
The time is bounded as above, and it is no excuse.

## `Interrupted` in the main job (CHK-23)
Its rollouts set no timer. But grading runs `sort`, which has a handler of `SIGALRM` (`SigCgt` is `17807001`). A process with a handler was asked only if a thread of it slept, and within 100 ms.
After two looks with no answer it had a timer "in doubt". On a saturated host, waiting for a core was enough for that. `TestAHandlerOfAlarmsIsNoTimer` gives the same words as the run did.

Now a running process is asked too, the limit is a second, and doubt begins only after a second without an answer. An alarm that is pending counts at once.
The run logged no process, so that `sort` was the one is an inference.

## Tests
`TestAnAlarmComesBeforeALongerSleepOnABusyHost`, `TestAHandlerOfAlarmsIsNoTimer` and `TestOnlyFetchingItsDataOverAndOverUsesUpADeadline`.
[test_sharing.py](../sdk/python/tests/bugs/test_sharing.py) has a marked test of each part that has no cure.
