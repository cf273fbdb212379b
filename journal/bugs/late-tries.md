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

**Limits.**
- A key is remembered for 15 minutes, so a gateway that stands still for longer can still deliver a try. One that a client has given up as `Unavailable` was never answered.
- `Refused` spends no key, as its caller may send the same request again (BY-2). So a late try of a refused pause, resume, import or build can still do what it asked for.
- Clients of afa1f0ce are protected in batches. They send no key with the other calls.
- Above two thirds of etcd's quota, a pause or a resume that changes nothing does without its key. Above five sixths so does a batch by label, and any call with nothing to do.
- A late try of a call that has succeeded in a sandbox does nothing there, but resumes it if it is paused without a hold. Expected to fail: `test_a_late_try_ends_no_pause`.
- BY-5 has [its own entry](late-try-by-id.md).

**Tests.** `TestNoCallActsAfterItsAnswer` (test/bugs) goes through the API's calls, and fails for one that has no case. `internal/gateway/late_tries_test.go`, `test_no_call_of_a_trainer_harms_the_next_one`, and `test/model/calls.pml`.
