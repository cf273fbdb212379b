# A request that cannot be decoded is repeated as an outage

**Ids:** CL-9. It is open.

**How it shows.** A request that cannot be decoded, as with a lone surrogate from a model, is repeated and ends as `Unavailable`.

**Cause.** `api.FailureOf` makes Connect's `invalid_argument` and its marshalling error `Unavailable`.

**Test.** Expected to fail:
- `test_a_request_that_cannot_be_decoded_is_no_outage` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`
- `test_the_go_client_does_not_repeat_a_string_that_is_not_utf8` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`

**Fix.** None has been tried yet.
