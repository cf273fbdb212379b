# The image and the chart

Labs' machines are under Kubernetes, and the release had only a .deb. Times are single runs on 3 cores of a machine at a load of about 100.

## The image
| Option | |
|---|---|
| A Dockerfile on Debian's image | Not built: a release would need a container engine and a registry. |
| mmdebstrap | Not built: it needs root and the mirror, and a host uses one program of it. |
| **The binary, `mkfs.ext4` and `sh` with their libraries, and Mozilla's authorities** | 7 s, with no root or network. Two builds of one commit gave the same bytes. It has no credential helper. |

## The chart
- **No preStop hook.** SIGTERM already drains, and unlike `forkyard drain` needs no gateway, which `helm uninstall` removes at the same moment.
- **Hosts have only a startup probe.** A DaemonSet's rollout replaces every unready pod at once, and an outage of the store would make all unready. (From Kubernetes' documents; one node cannot show it.)
- **Hosts are on the node's network,** so egress knows the node's addresses. `--monitor` would then be open to the whole network, so it is on loopback unless `exposeMonitor` is set.
- **Gateways are a StatefulSet.** `raise-level` counts a stopped gateway for a day, by name, so a Deployment's new names would hold it up after each upgrade.
- **The operator makes the Secrets.** Helm keeps values in the release's history, and the authority should be on no machine of the cluster.
- **No etcd.** A StatefulSet does not by itself bring a member with an empty disk back as a learner, as `deploy/etcd.sh` does.

### A wrong guess: one Service behind `/readyz`
That was the advice for load balancers. But with etcd stopped for 20 s every gateway was unready, and a new client got `ECONNREFUSED`, though gateways serve running sandboxes without etcd.

| Option | |
|---|---|
| No readiness probe | Not built: a client with one URL would stay on a gateway that alone is cut off. |
| `/readyz` passes if hosts have no etcd either | Not built: it changes a promised answer, and hosts may be on the same side of a partition. |
| **A second Service with unready pods too, as clients' second URL** | Clients already turn to another URL. E2B's clients take only one, and must choose. |

## Running it
`make kubernetes` runs conda-forge's Kubernetes 1.34.3 with Debian's containerd 1.6.20, in namespaces and cgroups of their own. A kubelet sets six sysctls of the whole machine, so it is shown copies.
It also gives its pods every online core, which failed beneath our cpuset, so it is shown only ours.

Its first full run failed by a fault of its own: a new installation gave the Service a new address, and `/etc/hosts`, which stands in for DNS, kept the old one.

With both Services a run took 3 minutes. Four clients got 877 right answers and no error across an upgrade (24 s), a node that left and returned (15 s) and a new installation (20 s).

CI runs the chart's three containers under runc instead, which takes about one core-minute, and needs no kubelet.
