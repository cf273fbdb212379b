# Bad replies are taken for damage in the store

**Ids:** RS-6. It is open.

**How it shows.** A few short or corrupted replies from an intact store end sandboxes as `Corrupt`, or fail forks, even beside a sound endpoint.

**Cause.** `blob/s3.go` checks where a range starts, but not that the body is as long. `cache/cache.go` believes two bad reads in a row, each from an endpoint that is
picked at random.

**Test.** Expected to fail:
- `test_short_replies_end_no_sandbox` in [sdk/python/tests/bugs/test_bad_store.py](../sdk/python/tests/bugs/test_bad_store.py), run by `make known`
- `test_one_endpoint_that_flips_bits_fails_no_fork` in [sdk/python/tests/bugs/test_bad_store.py](../sdk/python/tests/bugs/test_bad_store.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
