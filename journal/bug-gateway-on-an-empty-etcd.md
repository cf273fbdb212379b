# A gateway that faced an empty etcd stayed ready, and found nothing

**Ids:** UO-3. An independent tester found it. **Partly fixed.**

**How it showed.** etcd lost its data and came back empty. The gateway answered `NotFound` for saved sandboxes, and a resume by label succeeded with none. One that had started meanwhile refused every write once the backup was restored, with `/readyz` 200.

**Cause.** Only writes compare the cluster's id, and nothing in a gateway acted on a difference.

**Fix.** A gateway reads that id twice a second (`watchCluster`). While it differs, calls are sent away as `Unavailable`, `/readyz` fails, and `status` says why.

**Test.** `TestAGatewayIsNotReadyWhileEtcdHoldsAnotherCluster`, which failed without the fix.

**Cost.** Those reads.

**Still open.** A call in the first second after etcd's return can still find nothing. A gateway that starts on an empty etcd founds a new cluster, as it cannot know of another, and must be restarted after the restore.
`TestNoCallFindsNothingInAnEtcdThatHasJustLostItsData` in [empty_etcd_test.go](../internal/gateway/empty_etcd_test.go) is expected to fail for the first, under `make known`. A cure would compare the id in every read, and has not been tried.

**Attempts to break it.** An independent tester gave a running gateway an empty etcd. `/readyz` was 503, a read and a resume by label were `Unavailable`, and `status` said why.
With the backup restored it was ready within a second, with no restart.
