# A job stood still after its host had stopped, and that was scored

**Ids:** TC-9. An independent check found it.

**Status.** Fixed: see the last section, which replaces the marks below.

**How it showed.** `job &` needed 4 s, and its result was read 12 s later. If the host had been shut down meanwhile, the result was missing, with no `Interrupted`.

**Cause.** A sandbox that its host has paused stands still until its next call, and that was treated like a pause that the caller knows of.

**Fix.** A pause notes the sessions that had a thread at work. If nobody asked for it, nobody was waiting for a command, and it lasted over a second, they get a [mark](background-time.md).

**Test.** `TestFaultsThatJobsMeet/Marks/AreLeftOnWorkThatItsHostHasPutAside`, which failed without the fix.

**Cost.** A drain or a restart of a host interrupts the next command of each sandbox that had a job at work, as does starting `forkyard up` again. The saved state has a new field.

**Still open.** A job that was asleep at that instant is not marked, and the check's own, a loop of `sleep`, mostly is. Marking every job with a timer was built and passed the tests. It was not kept, as each rolling
upgrade would then spoil every rollout with a server that ticks, such as Redis. The whole cure is to resume such sandboxes elsewhere at once.
`test_a_job_that_sleeps_while_its_host_is_shut_down_is_not_scored` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py) is expected to fail, under `make known`.
So are two rows of `test_a_job_that_is_busy_while_its_host_is_shut_down_is_not_scored` (BK-9): the session of a running command is never marked, and a client's pause clears `Displaced`.
Both were left so on purpose: marking the first would interrupt a plain `start`, drain and `wait`, which now goes through, and the second every busy job of a preemption in which hosts stop before the trainer pauses.

**Attempts to break it.** An independent check shut the hosts down under five jobs. A busy job under `&` was reported, and an idle server was not. **Three were still scored** (BK-9): the first script's loop of `sleep`, a busy job begun with `start` whose result the next command read, and a busy job whose sandbox the trainer then paused and resumed.

## The time is owed
Marks could not tell a job that sleeps from a server that ticks. But neither is harmed by standing still: its clocks stood still too. Only the caller is misled, and that can be put right by waiting.
So the time is a debt, which is saved (`sandbox/catch_up.go`). The next command or file call waits until the jobs have had it, or until nothing is at work or due within what is left.
From a minute on it does not wait, and leaves a mark if anything has work. A client's pause of a displaced sandbox notes its time in the record, so that only the part before is owed.

| Option | What it gets wrong |
|---|---|
| Mark every job that has a timer | Each rolling upgrade spoils every rollout with Redis. |
| A janitor resumes such sandboxes at once | It needs placement, which only gateways have, and would bring back what a full host has just put aside. Not built. It would shorten the wait below. |
| **The next call waits** | Beside a server that ticks, that call takes as long as the sandbox stood still. From a minute on it is `Interrupted`, once. |

**Wrong guesses.** The first form spared a sandbox in which a caller was waiting for any command. A command of `start` counts as waited for in its first 3 s, so that row of the test still failed.
It also trusted the capture's next timer, which is "now" unless the sandbox was first found idle. So the call looks for itself.

**Test.** `TestJobsThatTheirHostHasPutAside`, and the three marked cases, which pass.
