# A slow store is scored

**Ids:** CHK-1. It is open.

**How it shows.** A store that is slow but answers ends a command as `CommandTimeout`, with no lost time reported.

**Cause.** `StoreWaits.Outage` (`store/cache/silence.go`) is zero whenever the link is full or reads are still answered.

**Test.** Expected to fail:
- `test_a_slow_store_is_not_scored` in [sdk/python/tests/bugs/test_bad_store.py](../sdk/python/tests/bugs/test_bad_store.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [earned-excuses.md](earned-excuses.md).
