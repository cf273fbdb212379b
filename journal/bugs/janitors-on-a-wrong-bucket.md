# A rollout can replace every janitor with one on the wrong bucket

**Ids:** OW-7. The check of fa0a53cc found it. It is partly fixed.

**How it showed.** A janitor with a mistyped bucket kept running, and the good one was stopped. No host was failed over, and the gateway's `/healthz` said `ok`.

**Cause.** A janitor stays up on a wrong store, so that `fsck` can accept a copy. A gateway asked only whether some janitor reached any store.

**Fix.** A gateway's `/healthz` fails while no running janitor has the cluster's store.

**Open.** The chart's rollout does not stop at such a janitor. Its monitor listens on the pod's loopback, which the kubelet cannot probe, and a probe must let through one that waits for `fsck`. That was not tried, and has no test, as it needs Kubernetes.

**Test.** `TestAGatewayIsUnhealthyWhileEveryJanitorHasTheWrongStore`.
