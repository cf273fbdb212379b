# A host saved into an earlier copy of the store, or into a mistyped bucket of a new cluster

**Ids:** OP-1, OP-13. The independent check of afa1f0ce found them. They are siblings of [TO-1](wrong-store.md) and [UO-4](store-moved-under-a-host.md).

**How it showed.** After a store was moved by the manual, a host with the old URL acknowledged a snapshot and a pause, which were `Corrupt` elsewhere (OP-1). So did a host with a mistyped bucket that started before the first janitor (OP-13).

**Cause.** A store was known by a count that its copies share, and before the first mark every store passed.

**Fix** (`ledger/store_proof.go`, [model](../../test/model/marks.pml)).
- A role writes packs only after it has found in its store a confirmed mark that was raised after it began.
- A count is put in one store, and confirmed only while it is the highest. So only one copy can have it.
- A starting role asks the first janitor for that mark, and below level 3 makes it itself after 3 s. Only a janitor makes a cluster's first, or one for a host that has been refused: an independent check of 9af8ca8c had such a host take the cluster to a replica while the janitor restarted (BS-3).
- A mark by a process that had no such proof, and an `fsck` that is about to accept a copy, change a key that guards every save. A running host then looks at its store before its next commit, and not at its next probe.

**What was given up on paper.** If each host raised the mark itself, one host with a replica's URL would take the whole cluster there. If the first confirmation won, the loser's copy could have the higher count.
As the last raise wins, racers spoil each other's, so one who sees another's raise waits for twice as long each time.
At first each try at the proof wanted a mark of its own, so a distant host whose first try timed out kept asking a slow store for more. `test_a_slow_pause_ends_though_renewals_overlap` showed that.

**Cost.** A host's start takes up to 0.3 s longer beside a janitor. With none, or one of an earlier release, its first save or resume waits 3 s. A new cluster saves nothing until a janitor has run.
A janitor reads etcd four more times a second, and each save has one more comparison. After a janitor's restart, each host's next commit is sent twice, with a listing between.
A host of an earlier release is not protected.

**Test.** `TestAHostOnAnEarlierCopyOfTheStoreTakesNoWork` and `TestOnlyAJanitorChoosesANewClustersStore` in [right_store_test.go](../../test/bugs/right_store_test.go) failed without the fix.
[store_proof_test.go](../../internal/ledger/store_proof_test.go) has the races.

**BS-3 and BS-4.** That check also had a new host take the cluster to an up-to-date copy while no janitor ran, and one acknowledge a snapshot into a one-way replica that was 20 ms behind.
The proof showed that the host reads the janitor's writes, and not that the janitor reads the host's. From level 3 on, a starting host makes no mark. It puts an object with a random name, and is proved only by a mark whose janitor has listed that (`ledger/store_ask.go`).
So a host that starts while no janitor runs takes no work until one does, and says so. A daemon that follows a crash inherits its warden's proof. Each mark costs one more listing.
`TestAQuickReplicaIsNotTheStore` failed without the fix. `TestOnlyAJanitorsMarkProvesANewHostsStore` has BS-3, and the model has neither.
