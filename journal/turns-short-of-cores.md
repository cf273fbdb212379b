# Turns on a host that is short of cores

## The problem
`TestAnOverfullHostMakesProgress` failed in two CI runs, with calls that waited five minutes (OF-1; [the first tries](flaky-tests.md#an-overfull-host-that-is-also-short-of-cores)).
We suspected a regression. There was none: on one core 267fad7f fails as d447abb7 does, and their daemons' profiles are alike and flat.

The host thrashed. A turn was 5 s by the clock, and parks and wakes use the same cores as commands. On one core the daemon took 57% of it, and about six sandboxes shared what the other services left.
So a turn ended before its call did, which cost another park and wake, which left still less for the next turn.

## Options
The test, unchanged, on one core of a busy machine. Each row is one run. It makes 144 calls if it passes.

| Build | Longest call | The calls in all | Parks and moves to storage |
|---|---|---|---|
| 267fad7f | over 300 s | 418 s, unfinished | 322 |
| d447abb7 | over 300 s | 378 s, unfinished | 320 |
| A turn waits up to 1 s for its sandbox's next command | over 300 s | 385 s, unfinished | 361 |
| **A turn leaves out the time that its sandbox is hindered** | 88 s | 122 s | 103 |
| Both | 121 s | 126 s | 79 |
| The chosen rule, but not for sandboxes that are held or cannot be parked (kept) | 106 s | | 115 |

A sandbox is hindered while it has work to do and waits for a core, a page or the host. The meter already looks at that, so nothing more is read.
A sandbox that sleeps, or has a core, keeps its turn of 5 s. The extension is 30 s at most, so one that always seems to wait keeps nobody out.
The rule that lets the first in the queue go ahead after two turns leaves out that time too, or it would overfill the host and cut turns short.

The wait for the next command is in the commit "policy: a turn leaves out the time that its sandbox is hindered, and waits a moment for the next command", and the next takes it out.

## What is not shown
Four runs with two clusters to a core, and one more on a whole core, all failed: the machine's disk filled beneath them midway, and their loop devices broke.
Until then the one that we traced with the chosen rule made 21 to 28 calls in 30 s, and parked hardly any midway. At that rate half a core needs about four minutes for the calls, which is little margin.

## Left
- [Growth now waits between commands](growth-waits.md), but that is no cure. In one run on a shared core, 27 were parked in a command, and the longest call took 122 s.
- A call whose sandbox was moved to storage midway comes back without a turn.
- The meter takes 9% of the daemon's time in this test.
