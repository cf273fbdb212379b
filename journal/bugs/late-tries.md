# A call that had been answered acted again

**Status.** No loss is left for a client that sends tickets. [What is left](#what-is-left) is at the end.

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
| A key is remembered for 15 minutes, and a gateway could stand still for longer. | One that has stood still for 150 s (at first, five minutes) ends all its requests, and for 5 s takes none, writes nothing and calls no host (`gateway/stillness.go`). That empties its sockets. Whoever runs first after the waking notices it. | Those 5 s |
| Above five sixths of etcd's quota, a batch by label or a call with nothing to do did without its key. | They spend it, at a pace that keeps one gateway's keys to a fiftieth of the quota. Drains, and pauses and deletions that have found something, have a queue of their own, as they waited behind the others at first (ED-3). At `NOSPACE` they are `Unavailable`. | There, 46 such calls a second with the stock quota, after the first 200 |
| `Refused` spent no key, as its caller may send the same request again (BY-2). | Both SDKs say `repeat` in a batch, an import or a build after an undecided try. Its refusal spends the key. | One write for each refused sandbox, in a repeat only |

BY-5 has [its own entry](late-try-by-id.md).

**Tests.** `TestNoCallActsAfterItsAnswer` (test/bugs) goes through the API's calls, and fails for one that has no case. `internal/gateway/late_tries_test.go` and `stillness_test.go`, `TestANearlyFullEtcdRemembersKeysAndStaysWithinItsQuota`, `test_no_call_of_a_trainer_harms_the_next_one`, and `test/model/calls.pml`.

## Tickets
**Problem.** Three forms were left, each with a marked test. A proxy could hold an attempt until its key was forgotten. Clients of afa1f0ce sent no key with calls on images, snapshots and runs.
And a delayed call to a sandbox resumed it after a later pause, because its keys are in its saved state. We had written that only the client's clock could date an attempt. That was wrong: the cluster can hand the client a date.

**Fix.** Every reply carries a ticket, and every attempt carries the client's latest one ([the protocol](../../docs/retries.md), `gateway/tickets.go`).
A ticket is a revision of etcd, plus the time since its issuer first saw that revision. Each gateway already read etcd twice a second, and now remembers when it last saw each revision.
A ticket of a later revision must have been issued after that, which bounds its age with no shared clock.

| Form | Guard |
|---|---|
| The key is forgotten | A ticket that may be over 150 s old is refused, once the request's body has arrived. |
| A restore of etcd forgets the key at once | A ticket names the last declared restore. |
| The sandbox has been paused since | A call resumes it only if its ticket's revision is at least that of the record. A pause's trailer has such a ticket, so the next call is not refused. |
| A rollback has undone a command with `key=` that was called by id alone | Such a command may run anew, so it needs a ticket from after the record's last change. That takes one read of etcd, on a handle's first call. |
| The proxy does not read a batch's reply, and so stalls the batch | A send that blocks for 150 s ends the attempt. |
| The proxy holds the rest of an upload | A long import or build looks for its key every 150 s, and ends if another attempt has recorded it. |
| No key and no ticket | From level 4 the calls that could lose data are `Invalid`. The API of 0.2.0 already asks for a key. |

**Options.**
- *The first design: the janitor records the highest revision that it has forgotten, and each write compares the call's first ticket with that.* It was not built. It guards only the keys in etcd, and not those in a sandbox, so a delayed write of a file would still land.
  A build of over 15 minutes would fail at its one write, on a healthy cluster. It also needs level 4, and a ticket in each call to a host.
- *A gateway's wall clock as the ticket.* It is less code, but no promise here rests on wall clocks.
- *A revision alone.* While etcd is away the revision stands still, and sandboxes go on forgetting keys. Every ticket would be either new for an hour, or too old to use.
- *One ticket for all attempts of a call.* A gateway that has just started cannot date older tickets, and a restart is the commonest reason for a retry. Holds and outages also outlast any ticket.
- *Refusing every request without a ticket.* That breaks the SDKs of 0.2.0 and `curl` for all calls, as a write of a file is at risk too. Keeping their keys for ever would cover only the calls in etcd.
- *503 for the refusal.* A new Python client with 2,000 forks gets 2,000 refusals at once, and a balancer would eject the gateway. The status is 400.

**Cost.** etcd gets no new request, but for one read when a gateway starts, and one each 150 s of a long upload. A steady client makes no extra round trip, which two tests count.
One more round trip falls on a Python client's first call, on a call after 150 s without any reply, on an upload, and on resuming by a call what somebody else has just paused.

**Tests.** `internal/gateway/tickets_test.go` replays the very bytes of six calls after the janitor has forgotten their keys. `test_a_late_try_ends_no_pause` and `test_drawn_calls.py` replay requests with their tickets on a real cluster.
`test/model/calls.pml` holds in 15.7 million states, and catches six new planted bugs.

### What is left
- **A request without a ticket that a proxy holds for over 10 minutes.** No gateway can cure that. Once the key is forgotten, the request is byte for byte a new call, and a gateway can only refuse both or serve both.
- **A client that retries for longer than a key is remembered** makes a new call, as it always did. The model's `BUG_CLIENT_REPEATS_FOR_EVER` shows that the promise needs that bound.
- **Within a ticket's life, a delayed retry can still pause or resume a sandbox,** which loses nothing. It takes a call that was answered without its key being recorded:
  - a pause or a resume that changed nothing above two thirds of etcd's quota, or that failed there;
  - a resume that was `Incompatible`, or a call that could not resume its sandbox;
  - a gateway's own held-up call to one host, after another has refused;
  - a hold whose sandbox was lost before its pause, and has been resumed since. Its new host never had the hold, and so spends no key (`BUG_LATE_TRY_AFTER_A_LOSS` in `test/model/holds.pml`; it was not run on a cluster).
