# A silent endpoint held a call for a minute

**Ids:** PR-11, KN-40. The review of 20b9ba7 found it, and independent checks the variants below.

**How it showed.** After an outage of the store, one silent endpoint held a listing or an upload for a minute.

**Cause.** An outage doubled a call's timeout and spent all the hedges (`blob/tries.go`), so no second try began. One that did could go to the same endpoint.

**Fix.** A hedge that fails is refunded, and a second try avoids the endpoint that the first is waiting for.
That left two tries that both hang, with timeouts that the outage had made longer than the call's own. So a call that has not moved for 10 s, and whose endpoint has answered no call for as long, now searches:
its second try goes to each endpoint in turn, needs no hedge, and has 3 s at one that is as silent. The first try keeps its long timeout. A store that is only slow answers somebody, and is not searched.

**Test.** `TestAHedgeIsLeftAfterAnOutage`, and over HTTP `TestAfterAnOutageEveryCallPassesASilentEndpoint`, which was an expected failure until the fix.
So were `TestTwoSilentEndpointsDoNotHoldACall` and `TestAfterAnOutageEveryCallPassesTwoSilentEndpoints` until the second.

**Cost.** During an outage a call keeps two tries going, and sends one of them again every 3 to 5 s. `TestASlowDiskIsNotSentMuchTwice` still holds.

**Attempts to break it.** An independent review tried two silent endpoints of four. With no outage it held. **After an outage of 20 s it broke:** a
get took 32 s, and a put and a listing had not ended after 40 s. That is `TestAfterAnOutageEveryCallPassesTwoSilentEndpoints` in
[two_silent_endpoints_test.go](../../internal/store/blob/two_silent_endpoints_test.go), in `make known`.
Another tried one silent endpoint of two, which was passed in 3.6 s. **Two variants broke it, before the search was added.**
With two silent of three or four, a call failed at its limit of two minutes, as only two tries run at once. And if tries hang during the outage instead of failing, one silent endpoint
took as long in the worst of 30 runs. That is `TestTwoSilentEndpointsDoNotHoldACall` in [outage_test.go](../../internal/store/blob/outage_test.go).
An independent check tried PR-11's search once on a real cluster: three endpoints took requests and answered none for 25 s, and then one came back. A pause and a rollback that had been waiting ended about 3 s later.
The first cold read on another host lost 2 s while the other two were still silent, and said so. Nothing broke it.
