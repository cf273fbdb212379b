# `fsck` took a proxy's page for an empty listing

**Ids:** UO-8. An independent check found it. It is a sibling of [RS-6](bad-replies.md).

**How it showed.** One endpoint of two answered with a web page and the status 200. `fsck` at once reported every snapshot as missing.

**Cause.** The S3 library reads any well-formed page as a listing with nothing in it, and `fsck` asked again only for packs that were listed.

**Fix.** `fsck` asks the store for up to 16 of the packs that a listing lacks. If one is there the call is `Unavailable`, which clients try again.
The S3 store also fails a try whose reply does not begin as a listing, and so asks again, elsewhere if it can.

**Test.** `TestFsckDoesNotReportWhatAListingHasLeftOut` and `TestS3DoesNotTakeAPageForAnEmptyListing`, each of which failed without its fix.

**Cost.** Those reads, only when something is missing. While an endpoint is down, `fsck` gives no report if a pack is missing (XO-2, below).

**Attempts to break it.** An independent check ran both checks against Ceph with two gateways. The store's conformance tests passed, listings of 0, 1, 1,000 and 2,100 objects were whole, and 167 quick runs of `fsck` beside saves and collections found nothing amiss.
**A further cost (XO-2):** while one endpoint is down and a pack is truly missing, `fsck` ends as `Unavailable` with no report. 4cffd5c gave one.
