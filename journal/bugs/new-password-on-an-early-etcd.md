# On etcd 3.4.16 with JWT tokens, a new password shuts every role out until its token expires

**Ids:** OT-13. An independent check of afa1f0ce found it.

**How it showed.** No save, fork or resume worked, and etcd logged "auth: revision in header is old". 3.4.23 and 3.7.4 are not affected.

**Cause.** By inference, that version sends a plain error, which `wantsLogin` does not know.

**Fix.** `wantsLogin` also knows those words. etcd 3.4.16 itself was not run.

**Test.** `TestAnEarlyEtcdsOldRevisionAsksForALogin`, which has only the inferred error, and no such etcd. It failed without the fix.
