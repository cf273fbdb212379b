# `/healthz` was "ok" with every janitor dead, or with etcd at its quota

**Ids:** OU-1, OU-17. The check of 81adfa8a found them.

**How it showed.** After the janitors crashed, a gateway was healthy and called the store reachable (OU-1). With etcd at `NOSPACE`, gateways and janitors were healthy (OU-17).

**Cause.** The last janitor stays live in etcd, as none is left to give it up, and health went by that record. An etcd that answers reads counted as well.

**Fix.** A gateway counts only janitors that renew. Both roles fail `/healthz` while etcd has that alarm.

**Test.** `TestAGatewayWhoseJanitorsHaveCrashedIsNotHealthy` and `TestNoRoleIsHealthyBesideAnEtcdAtItsQuota`. Both failed without the fix. The check's own script was not kept, and so was not rerun.
