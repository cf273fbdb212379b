# Several pauses of one label took many minutes, and others' sandboxes expired

**Ids.** PLN-2. **Found by** the check of 8c5bf625's control plane.

**How it showed.** Four ranks each paused 128,000 sandboxes that were paused already. None had ended after 150 s. Another trainer's renewals waited 60 s, and 7 of its 16 sandboxes were destroyed.

**Cause.** There were three.
- Commits to groups waited in one list, all of which was scanned twice after each bundle. A transaction's other requests were answered only after that scan.
- Each pause writes its key into every record. Of the callers that tried together one succeeded, and the others read and wrote everything again.
- The gateway said that it was serving by a write that passed the queue, so times to live ran while their renewals waited in it.

**Fix.** Each group has a queue of its own, and all of a transaction's requests are answered first. Pauses on one gateway take turns at such records, 2,048 at a time, and reread them once they have the turn (`gateway/repause.go`).
So they also have no more than that in the ledger's queue. `NoteServing` goes through the queue.

**Cost.** A large pause of paused sandboxes no longer overlaps the reading of one part with the writing of another. Each `NoteServing` also writes its lane's key.

**Tests.** `TestPausesOfTheSamePausedSandboxesTakeTurns` and `TestAGatewayWhoseWritesWaitDoesNotCountAsServing`.
