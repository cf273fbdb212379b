# A slow pause or resume let its own sandboxes expire

**Status.** Fixed.

**Ids.** OU-10, OU-14. **Found by** the check of 81adfa8a.

**How it showed.** A slow pause of over 512 sandboxes on a host let the rest expire, and then succeeded. A slow resume destroyed those that came back first, and reported them as resumed.

**Cause.** A host gave back only the time for which it held a call itself. It never heard of the sandboxes that waited in the gateway, nor of the wait for other hosts.

**Fix.** Twice a second, a gateway tells the hosts of a batch's running sandboxes that their owner is waiting (`gateway/batch_waits.go`). After a resume that leaves some undecided, it goes on until the client's repeats have decided those, for ten minutes at most.

**Cost.** Such a sandbox lives up to 2 s longer than the wait. A slow batch makes two calls a second to each host with a sandbox of it that has a time to live.

**Limits.** An earlier gateway tells nothing, and an earlier host does not listen.

**Tests.** `TestHostsHearOfAllThatASlowBatchKeepsWaiting`, `TestALifeDoesNotCountTheTimeThatItsOwnerWaited`. The check's own scripts were not kept.
