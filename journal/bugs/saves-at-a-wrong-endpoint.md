# Saves were acknowledged by another store than the one that had been checked

**Ids:** OU-15, OU-16. The check of 81adfa8a found them.

**How it showed.** A host with one of its two endpoints on the wrong store acknowledged saves there (OU-15). A store that restarted on an earlier copy got the pauses that were waiting for it (OU-16).

**Cause.** A host proved its store once, through whichever endpoint answered, and then looked again only every 10 s. Nothing tied a write to that proof.

**Fix.** A pack counts as stored only if the endpoint that took it then shows the cluster's latest mark (`ledger/store_guard.go`, `blob/guard.go`). Otherwise it goes to another endpoint, or the save fails as `Unavailable`. Renewals bring the mark's count, so an upload needs no etcd. A janitor's compactions pass the same guard, and an endpoint must pass it before it is given a new mark.

**Cost.** One small read after a pack's write, which a save waits for. An endpoint that has passed within 0.2 s is not asked again.

**A live replica** has the latest mark too, but keeps what is written to it. So each role gives each endpoint one small object, and looks for that at the others (`blob/agreement.go`).
An endpoint takes no pack or mark while another, which can read the cluster's mark, has said that it lacks that object. A silent endpoint keeps its last word, so the replica is not used in the original's outage either.
A replica that is behind lacks the original's object too, so both are refused until it has caught up. If it stopped first, that lasted for good (ED-2). Its word now lapses once the cluster has put a new mark without it, unless the other has been seen to get its writes. `TestAReplicaThatStopsWhileBehindHoldsNoWriteUpForGood` shows that.
It costs a role one write for each endpoint and one read for each pair, once. Beside a silent endpoint its first save waits up to a second, and the rest is repeated every 5 s while it writes.

**Three forms were left,** and each now has a fix.

| Form | Fix |
|---|---|
| OU-15: an endpoint comes to lead to a replica after the comparison | Each pack, mark and save's witness is looked for at one other endpoint (`blob/cross_check.go`). If that lacks it, the write goes elsewhere. The wait is at most 200 ms, and none for an endpoint that was slow last time. A slow one that turns out to lack the object is given it. |
| OU-15: the original has never answered this host | A janitor lists the hosts' asks only at an endpoint that it would give a mark, so an ask that only the replica has proves nothing. |
| OU-16: a copy has the latest mark, and lacks later saves | With its next renewal, a host that has saved publishes that save's witness in etcd (`ledger/store_saved.go`, [model](../../test/model/saved.pml)). The guard looks for that object, and a store without it is the wrong one for every role. Imports now leave a witness too. It needs level 4. |

| Other options | Why not |
|---|---|
| A pack counts once two of the URL's first three endpoints return it, as in the review's prototype | It deletes the comparison's 237 lines. But the manual's own URL has two endpoints, which would survive no failure, and two endpoints of one replica would outvote the bucket. |
| A host looks only for its own last witness, as in that prototype | It passed the marked test. But the host may have left, as after a preemption, and the janitor then marks the copy. |
| Any witness that is at least as late will do | A resume that waited through the outage puts a later one in the copy. The model catches this. |
| A host that misses its witness tells the others | A janitor whose mark has waited through the outage is quicker than any host. |
| The collector reports packs that its listing lacks | That comes a minute or more later, and refuses nothing. `fsck` already does it. |

On overloaded cores, the test of a waiting pause failed once: the copy took a pack, and the original was back in time to answer the guard. So a write is now read back if it began
before the endpoint's first success after a failure or a refusal. `TestAWriteThatOnlyACopyHasTakenDuringAnOutageDoesNotCount` forces that order, and failed before.

A wrong guess on paper: the janitor could go on deleting all witnesses but the latest. A host may be about to publish one of those, and the right store would then be refused. It now deletes only those before the published one.

**Cost.** With several endpoints, one small read after each pack. With one, the guard makes the same read as before, of another name, and one more for each round of saves that follows another within 0.2 s.
A host deletes ten seconds' witnesses in one request, where it made one for each.

**Limits** are in [the manual](../../docs/failures.md#what-the-checks-cannot-detect). An endpoint that changes while all others are away answers as an ordinary failover would. A switch with no outage can also come between a pack and its commit, so no look can be late enough.
A replica that takes a write while the original is slow is found only if the original answers within 10 s; otherwise the original lacks that save's witness, and is refused.

**Test.** `TestNoSaveIsAcknowledgedAtAnEndpointOfAnotherStore`, `TestNoSaveIsAcknowledgedAtALiveReplica`, `TestAJanitorPutsNoMarkAtAnEndpointOfAnotherStore` and `TestAWaitingPauseIsNotAcknowledgedByAnEarlierCopyOfTheStore`. Each failed without the fix. The check's own script was not kept, and so was not rerun.
For the three forms: `TestNoSaveIsAcknowledgedAtAnEndpointThatBecomesAReplica`, `TestAHostThatReachesOnlyAReplicaSavesNothing`, `TestAStoreThatRestartsOnARecentCopyIsNoticed` and `TestARecentCopyIsNoticedByThoseWhoHaveNotSavedInIt`, which all failed before.

**CI-52, which the comparison caused.** In CI of 23483869, `TestSchedule` and `TestMainJobUnderTheSchedule` found 38 and 190 bytes left in the bucket: the objects of comparisons that a fault had cut short, which nothing deleted.
They are now empty and under `comparisons/`, and a janitor deletes them after ten minutes (`TestWhatAComparisonOfEndpointsHasLeftIsSwept`, never seen to fail). Those two tests are unchanged, and count only bytes.

**A late reply from etcd (OU-16).** `TestAStoreThatRestartsOnARecentCopyIsNoticed` failed once in CI: the host refused the copy for about half a second, and then acknowledged a pause in it.
A host used to forget its last witness once it had published it, and rely on etcd's value. The reply to a renewal that etcd had served before the publication could arrive after it, and put the older value back.
The first fix had the host keep its own witness until the mark changed. It came from reading, and had no test. `TestALateReplyOfEtcdMakesNoRoleForgetASave` then forced the order, and three of its four cases still failed:
a late reply also rolled back another host's witness, and one with an older mark counted as a change of the mark. Now a reply lowers what a process knows only if its request began after the last change. That still follows a restore, and an operator who accepts a copy.

**The order of two keys in etcd was taken for the order of two objects in the store (OU-16).** The guard looked for the mark or the witness, whichever etcd had heard of last. Reading had shown one window. There were three, and each has a test in `ledger/store_saved_test.go` that failed:

| Order of events | What the copy lacks | Needs |
|---|---|---|
| The store is replaced, a janitor lists the copy, a witness is published, the mark is confirmed | The save | A replacement within a second of the save |
| A mark is written, the copy is taken, a save's witness is published, the mark is confirmed | The save | Only a slow janitor. The replacement may come at any later time. |
| A witness is written, the copy is taken, a mark is confirmed, the witness is published | The mark, and a compaction before it | Only the usual second until the publication |

The model had missed all three, because its janitor listed, wrote and confirmed while the store could not change, and it had no marks in the store. It now has both, and the old rule is two of its broken variants.

**Fix.** No mark stands for a witness. A witness stands for a mark only if its host had found that mark in the store before it wrote the witness, and the published value says which mark that was. So a guard usually reads one object, and a host reads each mark about once.

| Other options | Why not |
|---|---|
| Confirm a mark only if the published witness is unchanged | On a busy fleet it changes many times a second, so no mark would ever be confirmed. It also leaves the third window. |
| Always read both objects | Correct, but every host would read the one mark for every save. |
| Publish the name of a save's pack in its commit, and have no witness | Commits are not in the order of their packs, so a copy could have the last commit's pack and lack an earlier commit's. |

The publication was a compare-and-swap by each host every second, with a retry for each conflict. It is now part of the renewal, as a comparison of values, so it costs no request and cannot conflict.

**What remains** is the limit in the manual. If the store is replaced with no outage, another host may save in the copy before it has heard of the last save, and its witness then replaces the missing one. Closing that would put every save's answer behind one serial chain through etcd and the store.
