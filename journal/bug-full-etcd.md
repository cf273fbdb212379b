# Nothing refuses the fork that fills etcd

**Ids:** PR-6. It is open.

**How it shows.** Nothing refuses the fork that fills etcd. Every host then freezes, and nothing can be deleted.

**Cause.** Each child's record has its own copy of the spec and labels. At its quota etcd refuses every put, renewals and deletions included, and `kv/etcd.go` retries
that as an outage.

**Test.** Expected to fail:
- `TestAFullEtcdRefusesForksAndStopsNothingElse` in [test/bugs/room_test.go](../test/bugs/room_test.go), run by `make known`

**Fix.** None has been tried yet.
