# Any reply with the status 200 counted as a stored pack

**Ids.** RS-5. **Found by** the review of 20b9ba7.

**How it showed.** A proxy answered every request with its maintenance page for three seconds. A snapshot was acknowledged, and then forked
as `Corrupt`.

**Cause.** `Put` looked only at the status.

**Fix.** A reply counts if its `ETag` is the object's MD5. Any other may be that of an encrypted
object, of a store that sends none, or of a static page, so the whole object is read back from the same endpoint and compared.

**Test.** `TestS3DoesNotTakeAnyPageForAnAcknowledgement`, for a page with and without an `ETag`, and before a store that encrypts. All three
failed without the fix. The double in `s3_test.go` now sends an `ETag`, as S3 does. `TestS3DoesNotAcknowledgeAnObjectDamagedInTheMiddle` failed while only
the end was read back.

**Cost.** One read of the whole object after each write, on buckets whose ETags are not MD5s (SSE-KMS, SSE-C) or are left out. None elsewhere.

**Attempts to break it.** An independent review tried 2 s each of 202, 204, 302 and an error under 200, and of a store that kept half, nothing or a byte more. Each
snapshot forked with the right bytes. One broke: a store that ignores `Content-MD5` and damages the middle of a pack was believed although its `ETag` differed, as
only the end was read back. Reading all of it came of that, and the variant now passes: `test_a_write_with_the_etag_of_other_bytes_is_not_acknowledged` in
[test_bad_store.py](../../sdk/python/tests/bugs/test_bad_store.py).
