# Nothing refuses the fork that fills etcd

**Ids:** PR-6. **Found by** the review of 20b9ba7.

**How it showed.** Nothing refuses the fork that fills etcd. Every host then freezes, and nothing can be deleted.

**Cause.** Each child's record has its own copy of the spec and labels. At its quota etcd refuses every put, renewals and deletions included, and `kv/etcd.go` retries
that as an outage.

**Fix.** Each gateway asks etcd for its size and quota twice a second (`ledger/space.go`). A fork is refused if its records, with those that the gateway has just
admitted, would take etcd above a third of the quota, and snapshots are refused above that. Updates and resumes are refused above two thirds, which leaves room to pause everything. `status` names the shortage, and `NOSPACE` if something else has caused that.

**Test.** `TestAFullEtcdRefusesForksAndStopsNothingElse` in [test/bugs/full_etcd_test.go](../../test/bugs/full_etcd_test.go), which failed without the fix.

**Cost.** A third of the quota is usable: 300,000 records of up to 9 KiB in the advised 8 GiB. Near that, a resume soon after a pause is refused until the history has been compacted.

**Attempts to break it.** An independent review filled etcd all the same, with 124 resumes of one live sandbox, each of which now writes its key. That is why rewrites are
counted too (`TestChangesToOneSandboxDoNotFillEtcd`).

## The guard moves into the ledger
**How it showed.** `exec(snapshot=True)` took etcd to `NOSPACE` and froze every host: the host takes that snapshot, and only a gateway's `TakeSnapshot` checked. Imports had no check either.
It was the third path that had been missed, after resumes and rollbacks. And an etcd before 3.6 does not tell its quota, which was taken for 8 GiB though its default is 2.

**Options.**

| Option | Verdict |
|---|---|
| One more check, in the gateway's `Exec` | Leaves the next path to be missed. |
| Hosts learn the figure from gateways' requests | Their own commits, such as an import's, have no such request in hand. |
| Every host asks etcd twice a second | 2,000 calls a second at 1,000 idle hosts. |
| `Commit` and `Fork` check, and a ledger measures only while it writes or room is short | Built. |

What a commit may use follows from what it does: a new record a third, another version two thirds. Only a pause, a loss, a tombstone, a deletion and the start of a child's life pass always.
A ledger that has been idle admits by its last figure, which had room, so no commit waits for a measurement; that lets each host through once, for at most the half second until the next.
The checks in gateways stay, to refuse before any work, and a host refuses a command with `snapshot` before it starts.

An old etcd has its quota among its metrics, on the same port and behind the same certificates. Taking it for 2 GiB would have cost an operator with the advised 8 GiB three quarters of the room, and would not have saved one with less. So that is only the fallback.

**Tests.** `TestSnapshotsAfterCommandsDoNotFillEtcd` failed before. `TestEveryCommitIsHeldToEtcdsQuota` and `TestAMembersQuotaIsReadFromItsMetrics` are new with the code.
By hand, etcd 3.4.23 with a quota of 24 MiB refused snapshots at 8, also those after commands, and a bystander ran on.
