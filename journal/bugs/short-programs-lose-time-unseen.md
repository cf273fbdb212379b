# On a busy host, a correct script of short programs timed out

**Ids.** LIM-8. **Found by** the check of 8c5bf625.

**How it showed.** A loop of 300 `/bin/true` had five times the time that it needed alone. Beside groups that were forked and destroyed it was killed as `CommandTimeout`, in 23 tries of 23. `max_lost` did not see the time either.

**Cause.** The kernel counts a wait for a core only once it is over, and the count goes with its thread. For processes that began and ended between two looks, the meter multiplied the waits that it had seen, which were mostly zero.

**Fix.** While threads come and go, the meter also samples. A thread that is in a core's queue at a look is taken to have been there since the last, and to have waited for as long as it has not run.
Each look is wrong by most of its length, so those that find too little are set against the next six. Waits for cores that the sandbox itself had are still left out.

| On a host of one core, a script that needs 0.8 s | Took, s | Counted against it, s |
|---|---|---|
| With sampling | 25.2 | 4.2 |
| and a sleeper that is still in the queue counts as waiting | 24.9 | 3.0 |
| and sleepers' states are read again when a thread has come or gone | 23.2 | 1.6 |

The second is for Linux's delayed dequeue: a thread that sleeps after more than its share stays in the queue, and shows no `wchan`. The third is for a shell whose child has ended, and that has yet to get a core.
These are single runs on a busy machine.

**Wrong guesses.** We expected the rest to be waits for the daemon at each `exec`, but a log of all looks had only 13 of 603 in those. Nor was it threads that end during a look.
Reading sleepers again only after a look that had seen a change gained nothing, as a starved child is the same for several looks.

**A bug that the first form caused** (XHO-2, found by a check of that commit). Short programs that a sandbox had pinned to one core waited for each other, and that was charged to its unpinned shell: 30% of its time, on an idle host.
Threads now count only up to the cores that they may run on, and each set of cores is charged no more than its own threads did not run. `TestPinnedProgramsExcuseNoOtherThread` has that case.

**Cost.** Sampling excuses a script on idle cores up to 2% of its time. When a thread has come or gone, a look reads the status of sleeping threads too.

**Tests.** `TestShortProgramsAreExcusedTheirWaitsForCores` in `internal/sandbox`. Without the fix it fails only where its neighbours leave it under about a fifth of a core. `TestAProgramThatHasItsCoreIsExcusedLittle` bounds the error.
