# A full store cannot be taken over

**Id.** OW-9. **Found by** the check of fa0a53cc. OT-1's fix caused it.

**How it shows.** After a restore of etcd with a directory store on a full disk, `fsck --take-over` fails with "no space left on device". Nothing runs, and `gc` frees nothing before the take-over. afa1f0ce recovers by `fsck` and `gc`.

**Cause.** The claim and the objection have bytes, where marks are empty.

**Fix.** None has been tried. Empty objects with the era in their names would have every janitor list the store each second, and a quota may refuse those too.
Going on without a claim would let a drill take a full store from the running cluster, which is the worse bug.

**Test.** `TestAFullStoreCanBeTakenOver` is marked as expected to fail.
