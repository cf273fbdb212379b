# A grader's wait for its turn voided an agent's earlier timeout

**Ids.** UCN-1. **Found by** the check of 9b7acf00.

**How it showed.** A group met its time limit together, and its graders then queued for their cores. Five of six samples of Inspect and all four rollouts of verifiers had no score.

**Cause.** The providers judged such a timeout only as they cleaned up, by all the waits until then.

**Fix.** They judge it once, before the scorer's first command. A scoring timeout of verifiers is still judged at the end.
Under Harbor the wait of one step's verifier voided the next step's timeout, so each step now begins with no waits counted. A pause in an earlier step still voids it.

**Other ways.** Leaving a grader's waits out altogether would score a timeout that they had caused, as when a solver asks for a score.

**Cost.** None.

**Test.** `test_a_wait_before_a_step_does_not_void_its_timeout`, `test_a_scorers_wait_does_not_void_an_earlier_timeout` and `test_a_graders_wait_does_not_void_an_earlier_timeout`.
