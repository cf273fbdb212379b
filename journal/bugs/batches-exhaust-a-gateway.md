# Four resumes of one label killed a gateway

**Ids.** PLN-3. **Found by** the check of 8c5bf625's control plane.

**How it showed.** Four ranks resumed a job of 300,000 sandboxes by its label. A gateway of the manual's 4 GiB was killed for memory after 15 s.

**Cause.** A batch started each wave as soon as it was listed, and so held all its records, at 7 KiB each. No pool was charged, and the gateway set no limit on its heap.

**Fix.** Gateways and janitors limit their heaps to three quarters of their machine's or cgroup's memory. A batch leases room for each page of records before it reads them, by id or by label, and gives it back with each outcome (`gateway/batch_pools.go`).
What it keeps of each sandbox until it ends is charged to a second pool.

One pool for all would have let a resume that waits for room stop the pause that would make some, so each kind of batch has its own. A batch that holds nothing may take 128 records from outside the pool, so no other can stop it.
Records of running sandboxes are given back at once: a pause that waits for the store must still reach every host.

**Cost.** With 4 GiB, about 98,000 paused sandboxes are being resumed at a time. Each later wave has the whole of the call's `queue` again, so a resume for which there is no room may take longer to be refused.

**Test.** `TestBatchesHoldOnlyAsManyRecordsAsFit`.
