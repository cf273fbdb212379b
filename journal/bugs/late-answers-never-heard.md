# A store that answered after 65 s was never heard

**Ids.** OU-8. **Found by** the check of 81adfa8a.

**How it showed.** Behind a proxy that held every request for 65 s, no read ended, and the sandboxes that waited were lost after three minutes.

**Cause.** A call never gives up its first try, but the S3 library's transport did so after a minute without headers.

**Fix.** The transport has no such limit. Only the call's two minutes of silence end a try.

**Test.** `TestAStoreThatAnswersEverythingLateIsHeard`, which failed without the fix. The case was not run again on a cluster.
