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
- A listing reads a page's families side by side, as it [set the pace](runs/three-members.md) on nine machines. That has not been timed there, nor alone.

**Results.** `taskset -c 0-4 scale storm fill pause resume` on an idle machine: 300,000 on 400 paper hosts, three alternating runs of each. The later commit has other work too.

| | 53be90fb | 7527ce6e | Aim |
|---|---|---|---|
| Storm, s | 1.22, 1.15, 1.03 | 0.99, 1.06, 1.04 | 1.2 |
| Pause, s | 30.3, 24.2, 25.0 | 19.2, 20.3, 18.4 | 12 |
| Resume, s | 19.6, 14.6, 17.0 | 9.8, 9.6, 9.6 | 10 |
| Median CPU in a pause, s: etcd; hosts; gateway | 24; 76; 8 | 18; 57; 8 | |
| In a resume | 19; 47; 8 | 10; 22; 8 | |
| Slowest renewal, s | 3.3, 2.3, 3.5 | 2.0, 2.2, 2.4 | |

Each step alone, in single runs of 32,000 on 40 hosts. The machine was overloaded, so the counts mean more than the CPU. They include 40 renewals a second.

| Step | Gain |
|---|---|
| The witness in the commit, cc4ea10d | Transactions of a pause, 3,012 to 2,094; of a resume, 3,073 to 2,019 |
| Uploads in other transactions, 6808b8cc | Of a pause, to 1,249 |
| Records with the resume, bbe74e47 | etcd's ranges in a resume, 25,000 to 17,000, and its CPU 3.7 to 2.6 s |
| One decoding of a group, 7ffb431e | None that shows; it was 6 to 10% of the hosts' profile |
| Less work for each sandbox, cf6e7adf | Hosts' CPU in a resume, 6.8 to 5.1 s |
| No tombstones, up to b75d5fe9 | Puts of a destroy by label, 40,800 to 4,400, and etcd's CPU 3.9 to 1.2 s |

**Why the pause misses.** The paper hosts alone take 11 s of the five cores. Over a third of that is their captures and the `Rewriter`, about 70 µs for each sandbox, beside tens of milliseconds for a real one. Cutting it would only flatter the rig.

**Bulk deletes on Ceph** save requests and no time: 1,000 objects took 5.0 s in one request, and 3.8 s singly, 32 at a time (`BenchmarkCephDeletes`, two rounds on five busy cores).
