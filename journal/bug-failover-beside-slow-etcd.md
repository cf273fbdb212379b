# Failover takes minutes beside a slow etcd

**Ids:** PR-9. It is open.

**How it shows.** If etcd takes over half a second to answer, a failover takes 325 s and not 20.

**Cause.** `janitor/failover.go` calls any gap of over a second between two looks an outage, and spares everybody at that very look.

**Test.** Expected to fail:
- `TestASlowEtcdDelaysFailoverOnlyALittle` in [internal/janitor/failover_delay_test.go](../internal/janitor/failover_delay_test.go), run by `make test`

**Fix.** None has been tried yet.
