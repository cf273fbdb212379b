# On etcd 3.4.16 with JWT tokens, a new password shuts every role out until its token expires

**Ids:** OT-13. An independent check of afa1f0ce found it. It is open.

**How it shows.** No save, fork or resume worked, and etcd logged "auth: revision in header is old". 3.4.23 and 3.7.4 are not affected.

**Cause.** By inference, that version sends a plain error, which `wantsLogin` does not know.

**What a fix needs.** None has been tried. The cure for [OT-8](no-login-after-a-restore.md) should cover it.

**Test.** `TestAnEarlyEtcdsOldRevisionAsksForALogin`, which has only the inferred error, and no such etcd. It is marked as expected to fail.
