# A sandbox was blamed for a store that others had filled

**Ids:** HO-10. **Found by** the review of 20b9ba7.

**How it showed.** Others' snapshots took 1,362 of 1,600 MiB. A command of 3 s that wrote 250 MiB was held, and ended as `CommandTimeout` at 10 s.

**Cause.** `policy/disk.go` compared it with this host's resident sandboxes only. The store is the cluster's, and the disk has others' files too.

**Fix.** A hold is a sandbox's own only if it has over half of what the whole cluster has stored and reserved, or of all that is used of the disk.

**Test.** The policy's script `blame`. `test_a_sandbox_is_not_blamed_for_a_store_that_others_filled` was the expected failure.

**Cost.** One more read of etcd for each reservation that is refused.

**Attempts to break it.** An independent review read it, and ran nothing against it.
