# The documented S3 Express URL reached ordinary S3

It was found by reading minio-go 7.4.1, and shown with a transport that answers in memory. Nothing has run on AWS.

**How it showed.** With the zonal host that the manual gives, the client made a session, and then sent objects to `BUCKET.s3.dualstack.REGION.amazonaws.com`, signed for `s3`.

**Cause.** minio-go routes and signs for a directory bucket only when it is given the region's control endpoint.

**Fix** (`newExpressClient`). For a directory bucket on any of AWS's hosts, the client is given that endpoint. It uses the dual-stack name only if the URL does.
The URL's own host is kept in the configuration, because hosts close sandboxes' egress to it. Rewriting it in `parseS3`, which was the first plan, would have shielded the control endpoint instead.

**Limits.** minio-go has a table of the regions that offer S3 Express, and builds no valid address for another. It also sends the request for lifecycle rules to the zone, where AWS documents the control endpoint, so a role may only warn that it cannot read them.

**Test.** `TestADirectoryBucketsObjectsGoToItsZone` checks the host and the signature's service for five forms of the URL.
