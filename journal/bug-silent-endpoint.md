# A silent endpoint held a call for a minute

**Ids:** PR-11, KN-40. It is open for two silent endpoints, and for tries that hang.

**How it showed.** After an outage of the store, one silent endpoint held a listing or an upload for a minute.

**Cause.** An outage doubled a call's timeout and spent all the hedges (`blob/tries.go`), so no second try began. One that did could go to the same endpoint.

**Fix.** A hedge that fails is refunded, and a second try avoids the endpoint that the first is waiting for.

**Test.** `TestAHedgeIsLeftAfterAnOutage`, and over HTTP `TestAfterAnOutageEveryCallPassesASilentEndpoint`, which was an expected failure until the fix.

**Cost.** During an outage a call keeps two tries going. `TestASlowDiskIsNotSentMuchTwice` still holds.

**Attempts to break it.** A reviewer who did not write the fix tried two silent endpoints of four. With no outage it held. **After an outage of 20 s it broke, and that is open:** a
get took 32 s, and a put and a listing had not ended after 40 s. That is `TestAfterAnOutageEveryCallPassesTwoSilentEndpoints` in
[two_silent_endpoints_test.go](../internal/store/blob/two_silent_endpoints_test.go), in `make known`, marked as expected to fail.
Another tried one silent endpoint of two, which was passed in 3.6 s. **Two variants broke it, and are open.**
With two silent of three or four, a call fails at its limit of two minutes, as only two tries run at once. And if tries hang during the outage instead of failing, one silent endpoint
took as long in the worst of 30 runs. `TestTwoSilentEndpointsDoNotHoldACall` in [outage_test.go](../internal/store/blob/outage_test.go) is expected to fail.
