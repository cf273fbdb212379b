# Failover takes minutes beside a slow etcd

**Ids:** PR-9. **Found by** the review of 20b9ba7.

**How it showed.** If etcd takes over half a second to answer, a failover takes 325 s and not 20.

**Cause.** `janitor/failover.go` calls any gap of over a second between two looks an outage, and spares everybody at that very look.

**Fix.** A look that takes under 2.5 s is no outage. However slow the looks are, up to 6 s each, a host is no longer spared once the others have
[left it behind](failover-after-outage.md).

**Test.** `TestASlowEtcdDelaysFailoverOnlyALittle` in [internal/janitor/failover_delay_test.go](../../internal/janitor/failover_delay_test.go), which failed without the fix.

**Cost.** None. A failover is about eight transactions in a row, so a slow etcd still adds to it.

**Attempts to break it.** An independent review read it, and ran nothing against it.
