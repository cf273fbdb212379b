# A proxy's 404 was taken for a missing pack

**Ids:** PR-4.

**How it showed.** Five seconds of plain 404 from a proxy before the store ended sandboxes as `Corrupt`, with their unsaved work. One endpoint with a wrong clock failed calls that the
others could serve.

**Cause.** The S3 client makes up `NoSuchKey` for any 404 that has no S3 error in its body. Any 4xx ended a call, and its endpoint stayed in good standing.

**Fix.** A 404 with no S3 error is an outage, and is tried again. Any other refusal is the answer only once each of the other endpoints has refused too, or has failed three tries of
that call. If one serves the call, those that refused are rested.

**Test.** `TestOneEndpointsRefusalIsNotTheStores` and `TestBadRepliesOfTheOnlyEndpointAreTriedAgain`, which failed without the fix, and `TestAProxysNotFoundIsAnOutage` in test/bugs.

**Cost.** Finding that an object is missing takes a request to each endpoint, and if one of them is silent, its three timeouts, or about 14 s. An endpoint that leads to
another store, while all the right ones are away, is still believed.

**Attempts to break it.** None yet.
