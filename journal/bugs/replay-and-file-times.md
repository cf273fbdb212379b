# A replay squeezed files' times together

**Ids.** CON-2, class B. It is fixed. **Found by** the independent check of 8c5bf625.

**How it showed.** An agent wrote a module, ran it, and seconds later corrected one character. After a replay Python ran the old bytecode, and a right solution scored 0 in 9 of 20 trials.

**Cause.** Python compares a source's size and its time in whole seconds, and the replay made all three calls within one.

**Fix.** A replay repeats its caller's wait before each call, and after the last, up to 1.02 s.

**What failed.** At first it waited 1.02 s whenever two calls had begun in different seconds. A check of that fix (XCL-1) found that it stretched a gap of 0.2 s, so that a background job overtook the next call with no error.

**What is left.** Two writes that were under a second apart may be in different seconds the first time, and in one in the replay.

**Cost.** Up to a second for each replayed call. A rollout of 30 turns since its last save takes 30 s longer to replay.

**Test.** `test_calls_that_were_in_different_seconds_are_so_in_a_replay` failed without the fix. `TestRecoverNeedsProof/OfCallsInDifferentSeconds` is its twin in Go.
`test_a_replay_waits_no_longer_than_its_caller_did` is for XCL-1, and was not seen to fail.
