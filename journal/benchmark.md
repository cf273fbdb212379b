# How the benchmark knows the right answer, and what it counts

**Problem.** One wrong answer voids a run, so every one must be known without asking the system under test, for 752 heaps of
128 MiB or for 300,000 sandboxes, and without the driver becoming what is measured.

## Knowing the answers
These options were weighed, not built.

| Option | Why not |
|---|---|
| Run each call outside a sandbox too, and compare | As much CPU as the job itself, and impossible at 300,000. |
| Compare siblings, or before with after | Misses whatever is wrong in all of them, such as a stale page of the parent. |
| Keep a copy of each rollout's state in the driver | 94 GiB for `weight`. |

**Chosen:** every page and file is a pure function of a salt and a number (SHAKE128, which Go and Python both have built in),
and a rollout is a small map of what it has overwritten. Only grep and grading need a task's whole contents; siblings share one
copy, which is dropped afterwards. `smoke` and `weight` work everything out before the first timed call. `bench floor` runs the
same calls through real git, pip, grep and Python, so it is also the test of the model. Lines of text are numbered so that
`git diff` can come out only one way, and the background process counts its writes so that a command run twice shows.
Generated pages compress 1.69x (zstd -3, 64 KiB blocks).

## Where the job's definition left a choice
Each time we took the reading that is harder on the system.

- The preemption does not wait for running commands. Their streams are dropped, they are paused halfway, and the same key finds
  them afterwards. Draining first would have been simpler, and would never have saved a live loopback connection.
- A rollout that branches carries on beside its two children, and all three count for the group.
- A rollout that draws no "ask" turn dirties its pages in its last turn. Otherwise a third of `smoke`'s rollouts (0.75^4) would dirty nothing.
- The cold probe has a task and packages of its own, and runs on the loaded host. That needed `Evict` for one sandbox: emptying
  the whole host three times a second would have made the main job cold as well.
- `smoke`'s rollouts all finish before the preemption, so those graded by then are graded again after it.

One choice is easier: thinking stands still during the preemption, as the trainer does.

## What went wrong
- The tests were first sized by guess, and used 110-150 ms of CPU where 200 ms was asked. Their loop was doubled before the baseline.
- A permanent restore failure (an accepted TCP socket's `IP_MULTICAST_TTL`) came back as `Unavailable`, and the client retried it in
  silence for minutes. It appeared only when a snapshot caught a connection open, which `smoke` never did. The driver now logs a sample of its retries.

## Not independent
Only the hosts know which bytes the storm needed, and how long a snapshot stopped its sandbox. Those two gates rest on the word of
the system under test ([bench.md](../docs/bench.md#gates)).

## Later: the preemption's lock held up branches
Forks held a `sync.RWMutex` for reading, and the preemption took it for writing. A waiting writer keeps new readers out, so one fork in a host's
queue stopped every rollout that wanted to branch, and that time was added to its group's wait. An outside check saw a preemption come 285 s late, with no branch
in that time. Now the preemption begins at the first instant with no fork under way, and holds nobody up meanwhile (87ae46e). It can come later than it did, so the
report has `preemption_late_ms`. Beginning on time, and pausing once the forks are through, could wait for room that only the pause would free. The same check
found that this hardly moves the group wait of an overloaded host (264 and 254 s, one run each).

## An interrupted command fails the run
The driver used to count an `Interrupted` command, check its answer, and go on. With a store that was throttled, `smoke` then passed with 174 of them, each a rollout that a trainer would have thrown away.
Now any fails the run, and the report gives the first reasons. The job itself is as it was: the answer is still checked, and the rollout goes on.
Runs that inject faults pass `--allow-interrupted`, and so do the tests that share a loaded machine, where a host can truly stand still for a second.
