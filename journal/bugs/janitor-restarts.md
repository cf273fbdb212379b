# Three small gaps of the protocol

**Ids:** KN-49. **Found** before 20b9ba7, whose review listed it.

**How it showed.** Janitors that restart more often than a time to live never end it. Two hosts can share a name after a cut. A high timer id is refused only at a restore
on an older kernel.

**Cause.** A janitor keeps ages only in memory. A name is guarded only while its holder renews. The timer's id is not in a snapshot's `Needs`.

**Fix.** The first janitor writes down each second how old etcd's revisions are at least, and the next one starts from that. Of two janitors with one name the newer does the work.
A host that finds its name with a silent one waits as long as a janitor would, and then marks that one dead. A snapshot with a high timer id needs the feature `timer_ids`, which hosts offer from Linux 6.15.

**Test.** `TestALifeEndsOnTimeThoughJanitorsKeepRestarting` in the janitor, `TestAHostThatWasCutOffDoesNotShareItsName` in the ledger, `TestASnapshotSaysThatItNeedsAHighTimerID` in package sandbox, and
`test_a_sandbox_expires_though_janitors_keep_restarting` in `make known`. All four failed without the fix.

**Cost.** A write of about 1 KiB a second. A host that crashes and comes back at another address waits 6 s, not 3. A class has one more bit.

**Attempts to break it.** No independent check has tried yet.
