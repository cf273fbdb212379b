# A hold gave up on a sandbox that could not be captured for a while

**Ids.** LED-7, J-5. **Found by** the check of 8c5bf625 on old leads.

**How it showed.** A rollout could not be captured for 15 s. `hold` and the later `resume` both succeeded, and the rollout had expired in between.

**Cause.** The host dropped the hold at the first `Uncapturable`, and the time to live ran again.

**Fix.** The hold stays until it is committed or called off. The host tries again after 1 s, and then after twice as long each time, up to 64 s. Each try first rereads the record, whose labels may have changed.

**Test.** `test_a_hold_outlasts_state_that_cannot_be_captured`.

**Cost.** A held sandbox that can never be captured keeps its place on its host until it is resumed or destroyed, and each try stops its programs for a moment.
