# An etcd that took no writes cost a host

**Ids:** TO-10. An independent check found it.

**How it showed.** Something else filled etcd for 10 s. When the alarm was disarmed, the cluster's only host was marked dead, in 2 of 12 rounds, and its sandboxes were lost.

**Cause.** Under `NOSPACE` reads still work, so the janitor saw no outage, and counted the time as the host's silence. Its write to mark the host dead was tried until it landed, and raced with the host's renewal.

**Fix.** A janitor renews too. So if no member at all has for 2.5 s, it takes its looks at etcd for failed ones (`standsStill` in `janitor/failover.go`), and hosts then have the usual time to come back.

**Test.** `TestAnEtcdThatOnlyReadsLosesNoHost` in the janitor, which failed without the fix.

**Cost.** None known.

**Attempts to break it.** An independent check reran the first script for five rounds, with no loss. With etcd full for 12 s and one of three hosts killed meanwhile, the other two kept their sandboxes,
and the dead one's was reported lost 16.5 s after etcd took writes again. Nothing broke it.
