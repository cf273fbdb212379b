# A replay squeezed files' times together

**Ids.** CON-2, class B. It is fixed. **Found by** the independent check of 8c5bf625.

**How it showed.** An agent wrote a module, ran it, and seconds later corrected one character. After a replay Python ran the old bytecode, and a right solution scored 0 in 9 of 20 trials.

**Cause.** Python compares a source's size and its time in whole seconds, and the replay made all three calls within one.

**Fix.** A call that began in a later second than the one before it waits for 1.02 s, and so does the end of the replay. Waiting only for the next second of the client's clock would be shorter, but the host's clock may differ.
Input to a command whose caller waits for its end is not delayed, as that would count against its timeout.

**What is left.** Two calls that began in one second may still write in different seconds the first time, and in one in the replay.

**Cost.** Up to a second for each replayed call. A rollout of 30 turns since its last save takes 30 s longer to replay.

**Test.** `test_calls_that_were_in_different_seconds_are_so_in_a_replay` failed without the fix. `TestRecoverNeedsProof/OfCallsInDifferentSeconds` is its twin in Go.
