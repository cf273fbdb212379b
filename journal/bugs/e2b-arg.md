# Through E2B, a sample can read ARG values

**Status.** Inspect is [refused](../e2b-refusals.md#the-flag-is-removed), with no flag to allow it. That ends this bug, and its tests through E2B are deleted. What follows is how it stood before.

**Ids:** CL-14, KN-47. It is open. **Found by** the review of 20b9ba7.

**How it shows.** Through E2B, an Inspect sample can read a Dockerfile's `ARG` values.

**Cause.** E2B's SDK sends `ARG` and `ENV` as the same step, and Inspect does not record the true `ENV`.

**Test.** Expected to fail:
- `test_a_sample_cannot_read_an_arg` in [sdk/python/tests/frameworks/test_rewards.py](../../sdk/python/tests/frameworks/test_rewards.py), run by `make known`

**Fix.** None is possible here. With the pinned SDK, `Template.to_json` gives the same bytes for a Dockerfile with `ARG FLAG=hush` and for one with `ENV FLAG=hush`, and the template's name is only a hash of the text.
Dropping every such variable would break the tasks that have an `ENV`, and so would refusing them. The type `forkyard` does not have this bug.

**Cost.** None, as there is no fix.

**Attempts to break it.** None, for the same reason.
