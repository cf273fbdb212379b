# With records at a third of etcd's quota, a renewal, a drain and a pause with a hold within three minutes take it to `NOSPACE`

**Ids:** RK-4. An independent check of afa1f0ce found it. It is open.

**How it shows.** etcd went from 0.33 of its quota to 0.65, to 0.94 and to its alarm, and every pause was `Unavailable`.

**Cause.** `ledger/space.go` keeps room for one write of each record, but `mustChange` exempts up to three that can follow each other.

**What a fix needs.** None has been tried. Refusing holds is no cure, as `commitPauses` takes `ErrFull` for success. The room must be kept for all three.

**Test.** `TestADrainAndAHoldFitEtcdsQuota`. It is marked as expected to fail.
