# Fewer trips to etcd for a host's wave

**The problem.** With [group records](group-records.md), a host still opened, committed, closed and witnessed for every 32 sandboxes that it paused, and read, claimed and witnessed for each family that it resumed.
A destroy wrote a tombstone, and then deleted it.

**The options.**

| | Verdict |
|---|---|
| One upload for a whole wave | Not built. Only an upload of at most 24 MiB is written again round a slow disk, and every group would wait for the slowest pack. |
| Small uploads that open with the commit before, and close with a renewal | **Built.** It saves the same transactions. |
| Raise the witness as a hint | No: hints have no guards, so a host that outlives a restore would help etcd to catch up with the store. |
| Raise it in the commit's transaction, nested, with its own guards | **Built.** If the reply is lost or the guards fail, the host raises it alone as before. |
| Several families in one `Host.Resume` | Not built: room is granted or refused for a whole call, and placement would choose for all at once. |
| The gateway sends the records that it has read | **Built,** for claims alone, which compare the revision. A restore uses revisions again, so they go only to an incarnation that was known before the read. A fork's start commits nothing, and must still read. |
| An index of tombstones by group | Not built: still two writes. |
| The host destroys what is idle, and the rest get tombstones | **Built.** A host has 250 ms, and 25 more for each sandbox of the round. Counting only a call's own sandboxes was tried first: with 268,000, many calls timed out, and it took 33 s. |

No rule changed, so the models did not. The simulation's hosts now raise witnesses in their commits, and `ledger/witness_test.go` and `copies_test.go` have the restores.

**Smaller things.**
- A host reads one stamp every 10 s, and lists the images only if that has changed.
- A witness's name has 0 to 15 leading zeros, which gives a cloud's store 16 ranges to split at. Older builds read those names, as they would not a hash. No cloud's store was at hand to show a gain. Janitors delete them in bulk.
- etcd walks a whole range even for a read with a limit. So a gateway counts groups every 5 s while there is much room, and a listing reads its label's index once a page.

