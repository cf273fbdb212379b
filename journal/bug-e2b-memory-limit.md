# Through E2B, passing one's memory limit is not scored

**Ids:** CL-12. It is open.

**How it shows.** Through E2B, a program that passes its own memory limit is not scored.

**Cause.** `rpcError` (`e2b/envd.go`) gives `OutOfMemory` and `LimitExceeded` the code of `Interrupted`.

**Test.** Expected to fail:
- `test_passing_ones_own_memory_limit_is_scored` in [sdk/python/tests/frameworks/test_rewards.py](../sdk/python/tests/frameworks/test_rewards.py), run by `make known`

**Fix.** None has been tried yet.
