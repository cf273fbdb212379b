# Nothing refuses the fork that fills etcd

**Ids:** PR-6. **Found by** the review of 20b9ba7.

**How it showed.** Nothing refuses the fork that fills etcd. Every host then freezes, and nothing can be deleted.

**Cause.** Each child's record has its own copy of the spec and labels. At its quota etcd refuses every put, renewals and deletions included, and `kv/etcd.go` retries
that as an outage.

**Fix.** Each gateway asks etcd for its size and quota twice a second (`ledger/space.go`). A fork is refused if its records, with those that the gateway has just
admitted, would take etcd above a third of the quota, and snapshots are refused above that. Updates and resumes are refused above two thirds, which leaves room to pause everything. `status` names the shortage, and `NOSPACE` if something else has caused that.

**Test.** `TestAFullEtcdRefusesForksAndStopsNothingElse` in [test/bugs/full_etcd_test.go](../test/bugs/full_etcd_test.go), which failed without the fix.

**Cost.** A third of the quota is usable: 300,000 records of up to 9 KiB in the advised 8 GiB. Near that, a resume soon after a pause is refused until the history has been compacted.

**Attempts to break it.** A reviewer who did not write the fix filled etcd all the same, with 124 resumes of one live sandbox, each of which now writes its key. That is why rewrites are
counted too (`TestChangesToOneSandboxDoNotFillEtcd`).
