# A full store could not be taken over

**Id.** OW-9. **Found by** the check of fa0a53cc. OT-1's fix caused it.

**How it showed.** After a restore of etcd with a directory store on a full disk, `fsck --take-over` failed with "no space left on device". Nothing ran, and `gc` frees nothing before the take-over.

**Cause.** The claim and the objection have bytes, where marks are empty.

**Fix.** If the store is too full for the claim, the janitor puts an empty one. Any janitor whose cluster is not itself waiting for that store deletes it, and a claim that has vanished counts as an objection.
It needs level 5, as an older janitor would not answer. A backup at level 5 is of a cluster that has no such janitor.

Going on without a claim would let a restore test take a full store from the running cluster. Putting the era in the claim's name would have every janitor list the store each second.

**What is left.** A store that refuses even empty objects takes no mark either, and needs more space first. So does a full one below level 5.

**Tests.** `TestAFullStoreCanBeTakenOver` and `TestAFullStoreIsTakenOverOnlyFromAClusterThatHasGone`.
