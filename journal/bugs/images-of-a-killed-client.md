# A client that was killed during `create(compose=)` left its built images for good

**Ids.** CMP-9, class E. It is fixed. **Found by** the independent check of 8c5bf625.

**Cause.** A built image has a random name until the fork, and only the client deleted it.

**Fix.** Such names begin with `compose/forkyard.temporary/`, and the janitor removes them after a day. No record has a new field.

The check's script waits for only four minutes, and so still fails. A life that short would need renewals, as another service's build or a queue may take longer.
But a fork commits only if its image's record is unchanged, so each renewal would send a fork that had waited for room to the back of the queue.

**What is left.** Images that 0.3.0 has left are named `compose/SERVICE:KEY`, which a user's may be too, so they stay until they are deleted.

**Cost.** The first janitor reads etcd once more every ten seconds.

**Test.** `TestATemporaryImageIsRemovedAfterADay` failed without the fix.
