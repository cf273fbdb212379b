# Parks that kept coming kept a call out for ever

**Class** E. **Found by** a run of CI on 2b7b2049, in which the lane that has `TestSandbox` passed its limit of 29 minutes. That run left no goroutine dump.

**How it showed.** `ShortCommandsSurviveTorture` runs 60 commands while it parks their sandbox again and again. It took between 13 s and 289 s in eleven runs on crowded cores.
With counters added, one command needed 217 parks, although it ran for only 129 ms. The time went before the command had started.

**Cause.** A call that found its sandbox parked took the whole gate, woke the sandbox, released the gate and then asked for a share of it. The gate serves its waiters in order.
So a park that had come during the wake went first, and the call had to wake the sandbox again. The call got in only after a wake during which no park came.
0.2.0 has the same code. A client that calls `park` in a loop could thus starve its own calls.

The test's gaps between parks are 0 to 6 steps, and a step is a tenth of one measured wake and command. Its length therefore hung on a single sample:

| Step, under the race detector | Before | After |
|---|---|---|
| 3.0 ms, as measured | 34 s in two runs, with up to 60 parks for a command | |
| 2.5 ms, as measured | Up to 217 parks for a command | |
| 2 ms, forced | 13 commands took up to 26 s each. The next passed its two minutes, after 2,044 parks. | |
| 1.5 ms, forced | The second command took 78 s, and the third passed its two minutes. | |
| 1 ms, forced, which is the least | Not run | 35 to 38 s in three runs, with up to 13 parks for a command |

Each command has two minutes, but the test as a whole has no limit. Commands of 25 s on average would use up the lane's time without a failure.
**That this is what happened in CI is inferred.** We did not see a run of 29 minutes, and found no other hang.

**Fix.** A wake gives up all of the gate but one share, which the call keeps (`wakeAndEnter`). A caller that has waited for another's wake takes its share before it lets
the next caller try. So each step of a call needs at most one wake of its own.

**Test.** `TestACallGoesBeforeAParkThatCameDuringItsWake` (sandbox) queues a park during each wake, up to ten times. Without the fix its call needed 11 wakes, in five runs of five.
`ShortCommandsSurviveTorture` is unchanged.

**Cost.** A park, a pause or a snapshot that comes during a wake now waits for that call's step too, such as the start of a command. It waited for such steps in a resident sandbox already.

**Wrong guesses.** We first thought that the lane was only slow on an Intel processor. It took 400 to 620 s in five runs there, beside other work and with about a fifth of the CPU stolen at times, and its record is 528 s.
We then read the image server, the fills of large files, the backlog of offloads and the turns at the disk for a deadlock, and stressed the tests of first writes and of the ceiling. None hung.
