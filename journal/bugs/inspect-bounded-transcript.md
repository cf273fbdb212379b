# With a bounded transcript, Inspect scores a fault in a long sample

**Ids:** WK-8. An independent check found it.

**How it showed.** With `INSPECT_TRANSCRIPT_BOUNDED=1`, a sample of 300 events met a fault that its solver caught. It had an error, but its score was counted. Without that setting it was not.

**Cause.** `_fail_unless_fair` (`inspect.py`) writes NaN into the transcript's events. Once Inspect has evicted any, those are copies.

**Fix.** It writes into `history.resident_events`. The scores are the last events of a sample.

**Test.** `test_a_fault_in_a_long_sample_is_not_scored` in [test_rewards.py](../../sdk/python/tests/frameworks/test_rewards.py), under `make known`, which failed without the fix.

**Cost.** It needs an Inspect that has `history`, as the pinned one does. By reading, a score is still missed if later scorers add so many events that its own is evicted.

**Attempts to break it.** An independent check ran samples of 300 events with two scorers: a caught fault was not scored, and a sample without one was. If the second scorer adds 300 events, the first one's score is still counted, as it was before.
