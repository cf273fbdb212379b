# Grading is strict by default

## The problem
A grader with a timer of its own, such as `timeout 60 pytest`, fails when neighbours or a pause take its time, and the rollout gets a wrong reward (CHK-21).
[`max_lost`](max-lost.md) turns that into `Interrupted`, but only for a caller who asks. People who use Harbor, Inspect or verifiers never call `exec` themselves.
With a pause of 1.5 s in the grader's command, all three providers returned the failed test as the reward. The tests that name `TIMED` show it.

## Who is grading
No framework tells its sandbox whose command it runs. An agent's commands must stay unbounded, as a bound on every command interrupted 705 of 925 answers on a full host.

| Framework | What we use | What we rejected |
|---|---|---|
| Harbor | It enters `with_default_user` around each phase. Any phase that we do not know as an agent's is a verifier's, and so is any command from the package `harbor.verifier`. Its own `rm`, `chmod` and directory helpers are left out. | We first looked for a function named `*_verifier`, which a rename would have turned into no bound at all. Matching the test script's name misses custom verifiers. Looking for a verifier on each command's stack misses one that starts tasks. |
| Inspect | Its context variable for the origin of a call, which is private. It also covers a score that a solver asks for. | The transcript's spans are public, but a long sample evicts them, and an intermediate score has none. |
| verifiers | A wrapper around `Task.score` sets a context variable. | Rewards run under `gather`, so the stack shows nothing. The trace's timing cannot tell a scorer from another rollout's agent in a borrowed runtime, and an isolated grader's sandbox has no rollout. |

Each rests on internals, so the pinned tests, and those of the newest releases, pause a real grader in each framework.

## What to do after an interruption
| Option | Verdict |
|---|---|
| Fail the trial. | It is right, but throws away a whole rollout for a second of a neighbour's work. |
| Run the command again in place. | Wrong: the first attempt has left its files and servers. |
| Snapshot once, and replay all of a scorer's calls. | The scorer has already acted on results that a replay may not give again. |
| Always grade in a fork. | Every grade would then depend on a restore, which cuts connections and may be refused. |
| Snapshot, and roll back after an interruption. | It stays on the busy host, and cannot outlast a lost one. |
| **Snapshot, run in place, and go on in a fork after an interruption.** | Chosen. A mark for earlier harm to a job is in the snapshot, so a retry cannot hide it. |

The snapshot is the price. These are times of `true` as a grader's command, on four cores of a very busy machine, with a directory as the store:

| Random data written | No retry, ms | First command, ms | The next, ms |
|---|---|---|---|
| None | 5 to 7 | 43 to 49 | 31 to 35 |
| 100 MiB | 5 | 303 to 313 | 29 to 45 |
| 900 MiB (one run) | 8 | 2,346 | 54 |

The snapshot also stops the agent's jobs for a moment. If that takes over a second while one has a connection with the outside, the trial fails where it would have been scored.
So a sandbox that has written over 1 GiB is graded once. `Snapshot.grade` took 103 ms, against 113 ms for the same four calls by hand (medians of nine).

## Wrong guesses
- We first meant to add the snapshot's time to the trial's lost time. Inspect and verifiers report an agent's timeout only after scoring, so any snapshot of over a second would have excused it.
  That time is kept apart, and counts only for a limit that runs during grading.
- We took an isolated grader of verifiers to be covered by its rollout's checks. Its sandbox belongs to no rollout, so a reward that caught the error was scored, and so was a scoring timeout after a retry. The wrapper now checks both.
- The new totals were first named like the causes, ending in `Us`. The SDK of 0.2.0 adds up every such field, and would have counted lost time three times.
