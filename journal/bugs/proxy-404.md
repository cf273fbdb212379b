# A proxy's 404 was taken for a missing pack

**Ids:** PR-4. **Found by** the review of 20b9ba7.

**How it showed.** Five seconds of plain 404 from a proxy before the store ended sandboxes as `Corrupt`, with their unsaved work. One endpoint with a wrong clock failed calls that the
others could serve.

**Cause.** The S3 client makes up `NoSuchKey` for any 404 that has no S3 error in its body. Any 4xx ended a call, and its endpoint stayed in good standing.

**Fix.** A 404 with no S3 error is an outage, and is tried again. A refusal of our key or clock is the answer only once each of the other endpoints has refused too, or has failed three tries of
that call. If one serves the call, those that refused are rested. The cache asks again about a chunk that seems to be missing, and then only `NoSuchKey` or wrong bytes from every endpoint count:
while one is away or refuses our key, it is an outage.

**Test.** `TestOneEndpointsRefusalIsNotTheStores` and `TestBadRepliesOfTheOnlyEndpointAreTriedAgain`, which failed without the fix, and `TestAProxysNotFoundIsAnOutage` in test/bugs.

**Cost.** Finding that a chunk is missing takes a request to each endpoint. A first version asked them all for every missing object, which made the store's probe
wait for a silent one; `TestAProbeNeedsOnlyOneSoundEndpoint` keeps that from coming back. While an endpoint is down, a chunk that is
truly lost ends its sandbox as an outage does, after three minutes.

**Attempts to break it.** An independent review tried an empty 404 and one in HTML, which held. With a single endpoint, a proxy's `<Error>` with no code, a plain 403 and a plain 416 fail the call at once, but not as missing.
