# Calls that waited for a hold took etcd down

**Ids.** FLT-1, SDK-8. **Found by** the check of 8c5bf625 on 40 hosts, and by its check of the clients.

**How it showed.** 30,000 workers called their held sandboxes, as the guide to preemption tells them to. etcd's members were saturated and kept changing their leader, and the pause had not returned after 355 s.

**Cause.** Each waiting call read its record in a loop, 1.15 times a second. Nothing bounded those reads, and each was repeated after 1 s without an answer, so the gateways had 26,000 open.

**Fix.** A waiting call reads nothing. One loop for each gateway (`ledger/watcher.go`) reads the stamps of the shards that have waiters, and rereads records only where a stamp has changed.
It rests nine times as long as it works. The next try of a call finds its sandbox's record there, and so needs no read either. One by id alone notes its generation only once the hold has ended. A resume through the same gateway wakes its waiters at once.

A process now has at most 16 reads of single sandboxes open, and those that wait share a transaction, 63 at a time (`ledger/single_reads.go`). Batches, listings and reads of snapshots have 64 places of their own.

etcd's own watches were not used, for the reason that package `kv` gives: a frozen member keeps a watch open and says nothing.

**Cost.** A call hears of a resume through another gateway within 60 ms on a quiet cluster, and within about 4 s at the worst. It used to take up to 1 s.

**Tests.** `TestCallsThatWaitForAResumeReadNothing` and `TestReadsOfOneSandboxEachAreBoundedAndShared`. `TestARepeatedCommandUndoesNoPause` waited for the third read of the record, and now counts reads of its stamp too.
