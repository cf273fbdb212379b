# A replay waited for a poll's answer from before the save

**Ids.** LR-4. **Found by** [the check of 2713ecba](../runs/check-of-2713ecba.md#finds).

**How it showed.** A caller polled a file until it appeared, and the sandbox was then paused. The replay waited for the file to be missing, and was `Diverged` after `queue`.

**Cause.** A handle forgot its reads only at its own snapshot without a key. Reads have no numbers, so it cannot tell which came before any other save.

**Fix.** A handle also forgets them at its own pause, and at a snapshot with a key if the answer's timing shows that this very call has taken it.
For another's save, a replay still waits for the earlier answers of a poll that no lost call came before. If one does not come in its time, only the last must.

**Other ways.** Skipping those answers at once would overtake a job whose lock file is missing both before and after it.

**Cost.** After another's save, such a replay takes `queue` longer.

**Test.** `test_a_replay_does_not_wait_for_an_answer_from_before_the_save`, and a case of `TestAReplayKeepsCallsAndJobsInOrder`.
