# Go tests that hoped for their timing

**Found by** a search of fa0a53cc for tests that fail now and then. None was the product's fault.

**Method.** We read every Go test that is new since afa1f0ce, and ran the suites on five cores, two to four at a time. Unit tests also ran while their process was stopped for up to 1.2 s every second or so.
Tests of sandboxes and clusters also ran on a disk that all but stopped for 1 to 3 s every few seconds. The stops of a process made none fail.

| Test | Cause | Now |
|---|---|---|
| `TestGoodBytesAreNotGivenUpForAStrangersDamagedCopy` | Seen once. A late save is written again, and the copy that lost was collected between the test's listing and its read. | It passes over a pack that has gone. |
| `TestDamageIsNamed`, `TestARollbackToASnapshotThatHasLostItsPacksChangesNothing` | The same, by reading. | The same. |
| `TestHostileSandboxes/NoPortServesStrangers` | Seen once, on the real disk. It asks every port of the tests' network, and met the empty registry that `TestMalformedCalls` had just been given. | That registry turns away all but its own paths. This test is unchanged. |
| All of `internal/sandbox` | By reading: the test's process is a daemon with no warden, so [its code could be evicted](evicted-code.md). | It is locked as a host's is. |
| `TestAWaitDoesNotEndWithTheDeadlineOfAnEarlierOne` | By reading: a stop and 0.7 s had to fit in a `poll` of 3 s, or the program hung. | The `poll` is of 10 s, and must last them all. |
| `TestADrainedSandboxStillExpires` | By reading: two hosts' first starts had to fit in a life of 8 s. | Nothing comes between the create and the drain. |
| `TestReadingAFileWhosePackIsMissingIsCorrupt` | By reading: the minute for its reads also covered a save of 40 MiB. | It starts with the reads. |

**Wrong guesses.** That the packs which were collected under the first test were a lost save: they were its other three copies, and `fsck` found nothing missing.
That the gateway's tests hang if their one early renewal comes too soon: their hosts renew every second anyway.

**Still there.** A store in a directory is read past the page cache. So if the machine's disk answers no read for over a second while a command loads its files, that command is rightly `Interrupted`, and its test fails.
On the stopping disk that failed `TestAWedgedHostStartsAfresh`, `TestLossIsExplicit`, `TestLifecycle` and `TestAResumeGoesElsewhereWhenItsHostRefuses`, and any test of a cluster could meet it.
To accept such an interruption would hide false ones, so they are unchanged. On the real disk, beside up to 700 MB/s of writes, the slowest of about 10,000 small syncs took 0.45 s.

`TestAFreezeDoesNotStartATimeoutAfresh` freezes 1.5 s into a wait that the meter looks for once a second. A longer gap was less strict, by an independent review, and was taken back. It was never seen to fail.
