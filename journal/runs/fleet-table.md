# Where the fleet's time goes

**The question.** At 400 hosts, how far is each phase of `breadth` from the hardware's limit, do the machines compute, send, write or wait, and why are the last hosts last?
And why did hosts stop, and 20,132 rollouts fail, in [the last run](forty-hosts.md#then-400-hosts)? No host has stopped on [the slice](../slice.md), which has two hosts,
no network and a model for a store. No smaller cluster has the load of 400 hosts on one etcd and one Ceph, nor a slowest machine of 100.

**The cluster** is `deploy/fleet/400-hosts`. Before it, `deploy/fleet/4-hosts` runs for a few minutes, to show that the new sampler works there.
