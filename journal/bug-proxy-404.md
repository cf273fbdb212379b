# A proxy's 404 is taken for a missing pack

**Ids:** PR-4. It is open.

**How it shows.** A plain 404 from a proxy before the store ends sandboxes as `Corrupt`, with their unsaved work. One endpoint with a wrong clock fails calls that the
others could serve.

**Cause.** The S3 client makes up `NoSuchKey` for any 404 that has no S3 error in its body, and `blob/s3.go` believes it. `isFinal` ends a call at any 4xx, and the
endpoint stays in good standing.

**Test.** Expected to fail:
- `TestOneEndpointsRefusalIsNotTheStores` in [internal/store/blob/refusing_endpoint_test.go](../internal/store/blob/refusing_endpoint_test.go), run by `make test`
- `TestAProxysNotFoundIsAnOutage` in [test/bugs/store_test.go](../test/bugs/store_test.go), run by `make known`

**Fix.** None has been tried yet.
