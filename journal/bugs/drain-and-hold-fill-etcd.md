# With records at a third of etcd's quota, a renewal, a drain and a pause with a hold within three minutes took it to `NOSPACE`

**Ids:** RK-4. An independent check of afa1f0ce found it.

**How it showed.** etcd went from 0.33 of its quota to 0.65, to 0.94 and to its alarm, and every pause was `Unavailable`.

**Cause.** `ledger/space.go` keeps room for one write of each record, but exempted up to three that can follow each other: a drain's pause, a client's pause of that, and its hold.

**Fix.** Only the first has state to lose. The other two are refused above five sixths of the quota, and the gateway reports that as `Unavailable`, which clients repeat.
By then a janitor is [compacting etcd's history](single-destroys-fill-etcd.md), so the wait is short. Keeping room for all three would have left records a fifth of the quota.

**Cost.** Such a pause or hold waits for that compaction.

**Tests.** `TestADrainAndAHoldFitEtcdsQuota` and `TestAHoldOfAPausedSandboxWaitsForRoomInEtcd`.
