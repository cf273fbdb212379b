# Eight hosts on real machines

**The questions.** The slice has a model for a store, no TLS, no network and one kernel, and it has never shown the standstills of [the run on 200 hosts](fleet-table.md).
1. Does one slow storage node cost little on Ceph's real disks?
2. What does a host cost with its own kernel and TLS?
3. What is a daemon doing when it stands still for a second?

Eight hosts and twelve storage nodes (`deploy/fleet/8-hosts`) answer all three. Four hosts share a machine, as in the large runs, and four have one each.

**A second round** asks whether the cures hold on real Ceph: with one slow node, and with a store as small for its hosts as the fleet's is, which a pause saturates.
