# One member of etcd that comes back empty, as a cluster of its own, ends the sandboxes of each host that turns to it

**Ids:** OT-15, EB-5 and OW-6. An independent check of afa1f0ce found the first, and the check of fa0a53cc the last.

**How it showed.** A member lost its disk, and was started without its peers. A host that was cut from the others for 4 s turned to it, and lost all its unsaved state.

**Cause.** `kv/etcd.go` stays with whichever member answers, and never compares their cluster ids. A renewal then takes its missing beat for the host's death.

**Fix.** When a member answers with another of etcd's cluster ids, the client reads our cluster's key there, and passes the member over unless that is ours (`kv/strangers.go`). So a restored etcd is let in. So is any that most members belong to, so that an emptied one is still reported.
A role that starts asks each member that answers before it takes etcd for empty. A renewal that finds no cluster at all, as behind a load balancer, is an outage and no death.

**Test.** `TestAnEmptyMemberOfEtcdEndsNoHost`. It failed without the fix.

**EB-5.** An independent check started a gateway while only the empty member answered. It stayed there after the quorum was back, and served nothing; a janitor exited, and advised a restore or `--new-cluster`.
A gateway whose cluster has not been founded now turns to the next member every 2 s. Once most hold another cluster it exits, as after a restore, and its service manager starts it there. The janitor still exits, and its advice names the quorum.
Waiting for most members before taking etcd for empty would keep a new cluster with one dead address from starting.
`TestARoleThatStartedBesideAnEmptyMemberFindsTheOthers` failed without the fix.

**OW-6.** A lone etcd ran on an empty directory for 15 s, and then on its own. A janitor that restarted meanwhile left a provisional cluster there, so hosts' renewals found a cluster, and took their missing beats for deaths.
Another cluster that nobody has founded is now an outage too. Once it is founded, hosts start afresh in it, as before. Until then a host that is told to stop waits, as in any outage. `TestAnEtcdThatIsEmptyForAMomentEndsNoHost` failed without the fix.
