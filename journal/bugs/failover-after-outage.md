# Failover is late after an outage of etcd

**Ids:** PR-10, CHK-4, KN-39. It is fixed for one dead host, and open for several. **Found by** the review of 20b9ba7.

**How it showed.** After an outage of etcd a failover takes up to 37 s.

**Cause.** `janitor/failover.go` spares a silent host for as long as the outage, up to 30 s, though all the others have come back.

**Fix.** A janitor counts for how long a host has been silent while at least half of the hosts renew. After 9 s of that the grace is over, if it is
the only one, or one in a hundred. If more are silent the grace stays: nothing tells several hosts that died from a rack that is slow to return, and an outage must lose nothing.

**Test.** `TestFailoverFollowsSoonAfterAnOutageOfEtcd` in [internal/janitor/failover_delay_test.go](../../internal/janitor/failover_delay_test.go), which failed without the fix.
`TestHostsThatAreSlowToReturnFromAnOutageAreNotLost` guards the other side, and `TestFailoverOfSeveralHostsFollowsSoonAfterAnOutageOfEtcd` is expected to fail.
Up to 22 s after the outage those two show a janitor the very same thing, so no janitor can pass both.

**Cost.** A single host that comes back over 9 s after the others is lost, where it had up to 30 s. Several that die together during an outage still take up to 37 s after it.

**Attempts to break it.** An independent review read it, and ran nothing against it.

**Its ending: incurable, and chosen so.** Hosts that died and hosts that are late send the same nothing. Waiting costs time; not waiting would cost a slow rack its sandboxes.
