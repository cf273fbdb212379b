# Failover is late after an outage of etcd

**Ids:** PR-10, CHK-4, KN-39. It is open.

**How it shows.** After an outage of etcd a failover takes up to 37 s.

**Cause.** `janitor/failover.go` spares a silent host for as long as the outage, up to 30 s, though all the others have come back.

**Test.** Expected to fail:
- `TestFailoverFollowsSoonAfterAnOutageOfEtcd` in [internal/janitor/failover_delay_test.go](../internal/janitor/failover_delay_test.go), run by `make test`

**Fix.** None has been tried since it was listed. Earlier work is in [second-faults.md](second-faults.md).
