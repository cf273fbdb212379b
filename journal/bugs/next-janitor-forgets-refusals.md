# A janitor's restart destroyed a sandbox whose renewals were being refused

**Id.** RF-1. **Found by** the check of fa0a53cc.

**How it showed.** etcd was too full for renewals for 45 s, and a sandbox with 20 s to live rightly stayed. Seconds after a restart of the janitor it was `NotFound`.

**Cause.** The time of the refusals was only in that janitor's memory. It handed on the ages of etcd's revisions, which included that time.

**Fix.** It takes the whole cluster's waits off the ages that it hands on. So after a restart a snapshot also lives longer by that time.

**What is left.** The time for which one host was suspected is not handed on. That was only read, and a renewal counts at once then.

**Test.** `TestTheNextJanitorKnowsThatRenewalsWereRefused`, which failed without the fix.
