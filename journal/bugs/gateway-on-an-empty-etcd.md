# A gateway that faced an empty etcd stayed ready, and found nothing

**Ids:** UO-3. An independent check found it.

**How it showed.** etcd lost its data and came back empty. The gateway answered `NotFound` for saved sandboxes, and a resume by label succeeded with none. One that had started meanwhile refused every write once the backup was restored, with `/readyz` 200.

**Cause.** Only writes compare the cluster's id, and nothing in a gateway acted on a difference.

**Fix.** A gateway reads that id twice a second (`watchCluster`). While it differs, calls are sent away as `Unavailable`, `/readyz` fails, and `status` says why.

**Test.** `TestAGatewayIsNotReadyWhileEtcdHoldsAnotherCluster`, which failed without the fix.

**Cost.** Those reads.

**The first second.** A call just after etcd's return could still find nothing. Now every read of the ledger compares the revision of the cluster's key in its own transaction, and so takes no more round trips.
`TestNoCallFindsNothingInAnEtcdThatHasJustLostItsData` failed before. Noticing that etcd's revision has fallen would have cost nothing, but misses one that has run on under a new cluster.

**Roles that start on it.** To those, an etcd that has lost its data is a new one, and only the store shows otherwise. So the cluster that they start is provisional, and gateways send calls away, until a janitor founds it (`ledger/founding.go`).
If the bucket holds another cluster, the janitor exits unless it has `--new-cluster`. A gateway of a provisional cluster exits once the backup is restored, so that it is started on that.
Making other roles wait for a janitor would be simpler, but a gateway could then not say what is wrong. The janitor looks only at the bucket's first 100,000 objects.
`TestRolesThatStartOnAnEmptiedEtcdServeNoEmptyCluster` failed without the fix.

**Attempts to break it.** An independent check gave a running gateway an empty etcd. `/readyz` was 503, a read and a resume by label were `Unavailable`, and `status` said why.
With the backup restored it was ready within a second, with no restart.
