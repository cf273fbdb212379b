# A gateway that faced an empty etcd stayed ready, and found nothing

**Ids:** UO-3. An independent check found it. It is fixed for roles that were running.

**How it showed.** etcd lost its data and came back empty. The gateway answered `NotFound` for saved sandboxes, and a resume by label succeeded with none. One that had started meanwhile refused every write once the backup was restored, with `/readyz` 200.

**Cause.** Only writes compare the cluster's id, and nothing in a gateway acted on a difference.

**Fix.** A gateway reads that id twice a second (`watchCluster`). While it differs, calls are sent away as `Unavailable`, `/readyz` fails, and `status` says why.

**Test.** `TestAGatewayIsNotReadyWhileEtcdHoldsAnotherCluster`, which failed without the fix.

**Cost.** Those reads.

**The first second.** A call just after etcd's return could still find nothing. Now every read of the ledger compares the revision of the cluster's key in its own transaction, and so takes no more round trips.
`TestNoCallFindsNothingInAnEtcdThatHasJustLostItsData` failed before. Noticing that etcd's revision has fallen would have cost nothing, but misses one that has run on under a new cluster.

**What cannot be told.** To a role that starts on it, an etcd that has lost its data is a new one, and several clusters may share a bucket. So it founds a cluster, which has another id and touches none of the old one's packs.
Once the backup is restored it says that etcd holds another cluster, and must be restarted.

**Attempts to break it.** An independent check gave a running gateway an empty etcd. `/readyz` was 503, a read and a resume by label were `Unavailable`, and `status` said why.
With the backup restored it was ready within a second, with no restart.
