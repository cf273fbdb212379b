# A silent endpoint holds a call for a minute

**Ids:** PR-11, KN-40. It is open.

**How it shows.** After an outage of the store, one silent endpoint holds a listing or an upload for a minute.

**Cause.** An outage doubles a call's timeout and spends its hedges (`blob/tries.go`). Only reads get a free second try.

**Test.** Expected to fail:
- `TestAfterAnOutageEveryCallPassesASilentEndpoint` in [internal/store/blob/silent_endpoint_test.go](../internal/store/blob/silent_endpoint_test.go), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
