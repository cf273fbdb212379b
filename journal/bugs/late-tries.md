# A call that had been answered acted again

**Status.** Fixed, within the limits below.

**Ids.** CO-1 (also SD-1 and RC-2), and CO-3 (also RC-1). **Found by** the independent check of afa1f0ce.

**How it showed.** A gateway was cut off for 3 s. The client repeated its call on another, got its answer, and went on. The first try then ran: a destroy by labels removed newer pauses and snapshots, and a `publish` or `delete_image` undid a newer image.

**Cause.** A batch's key was only in the records that it had touched, so a late try listed the labels afresh. The calls on images, snapshots, runs and hosts had no key.

**Fix.** A call spends its key in etcd before it is answered, also if it fails or has nothing to do.

| Call | Guard |
|---|---|
| A batch by label | It spends its key before its last listing. After that every try keeps only the sandboxes whose entries in the label index are older (`ledger/selection.go`). The write requires the record as it was listed, or its labels. |
| A pause or a resume that fails for good | The key goes into the record, with the failure's kind. `Incompatible` leaves the record alone, so a late try of such a resume can still wake the sandbox once it can be restored. A repeated resume also no longer moves a service back. |
| Naming, importing, building or deleting an image; deleting a snapshot; renewing or forgetting a run; forgetting a host; declaring a restore | The one write spends the key, with its answer. |
| `DeleteSnapshots` | Only the try that spends the key deletes, and only what it has listed before. |
| `Drain` | The key remembers the incarnation, and a host refuses a drain that names another. |

`client.Call` gives a key to any request that takes one, which covers the command, Docker and E2B.

**What else was considered.**
- Spending the key after the last listing saves one. The model shows a late try then destroying a sandbox that was made between the two.
- A host at first compared the labels in its own copy of a record, and so missed a sandbox that `update` had labelled (BY-1). It now reads the record again.
- Refusing a repeat acknowledges a pause that was undecided.
- A record's own revision cannot stand in for its index entry's: a large fork's children are written before they can be seen.

**Cost.** A batch by label takes one more write. A pause or a destroy by label takes one more listing, and a resume one more read for each family. A destroy by label leaves tombstones first, as a host kills before it reads a record. Each other call above writes two small keys, for 15 minutes. None of that was timed.

**Three rests, fixed later.**

| Rest | Fix | Cost |
|---|---|---|
| A key is remembered for 15 minutes, and a gateway could stand still for longer. | One that has stood still for five ends all its requests, and for 5 s takes none, writes nothing and calls no host (`gateway/stillness.go`). That empties its sockets. Whoever runs first after the waking notices it. | Those 5 s |
| Above five sixths of etcd's quota, a batch by label or a call with nothing to do did without its key. | They spend it, at a pace that keeps one gateway's keys to a fiftieth of the quota. Drains, and pauses and deletions that have found something, have a queue of their own, as they waited behind the others at first (ED-3). At `NOSPACE` they are `Unavailable`. | There, 46 such calls a second with the stock quota, after the first 200 |
| `Refused` spent no key, as its caller may send the same request again (BY-2). | Both SDKs say `repeat` in a batch, an import or a build after an undecided try. Its refusal spends the key. | One write for each refused sandbox, in a repeat only |

**Limits.** The first two can lose data, and no gateway can end them.
- **A proxy that holds a request for over 15 minutes.** Its bytes are those of a new call with a new key, unless the cluster remembers every key for good, which no quota allows. Only a time from the client could tell them apart, and no promise rests on clients' clocks.
- **Clients of afa1f0ce** send no key with calls on images, snapshots and runs. Their late try is byte for byte a new call, which a released program may make. They never say `repeat` either.
- A late try can still pause or resume a sandbox, which loses nothing. It takes one of these:
  - a pause or a resume that changed nothing above two thirds of etcd's quota, or that failed there;
  - a resume that was `Incompatible`, or that a gateway's own held-up call to one host carries out after another has refused;
  - a call in a sandbox that is since paused without a hold. The keys are in the saved state, but a command's late try is the same request as the repeat whose answer was lost, which needs the sandbox awake. Reads have no key. A cure needs the client to answer a challenge before each waking, which released ones cannot.
- BY-5 has [its own entry](late-try-by-id.md).

Expected to fail: `TestATryThatAProxyHasHeldForAnHourDoesNothing`, `TestALateTryWithoutAKeyDoesNothing` and `test_a_late_try_ends_no_pause`.

**Tests.** `TestNoCallActsAfterItsAnswer` (test/bugs) goes through the API's calls, and fails for one that has no case. `internal/gateway/late_tries_test.go` and `stillness_test.go`, `TestANearlyFullEtcdRemembersKeysAndStaysWithinItsQuota`, `test_no_call_of_a_trainer_harms_the_next_one`, and `test/model/calls.pml`.
