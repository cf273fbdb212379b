# Status left two things out, and an import had one try

**Ids:** TO-15. An independent check found it.

**How it showed.** `forkyard status` named no problem while collection had stopped after a restore of etcd, or at `--capacity`. An import failed if a gateway or a host was restarted meanwhile.

**Cause.** Status never read the mark, and only a host knows that its reservation was refused. An import is a stream, which the clients sent once.

**Fix.** Status says both. The CLI, a build's pull and the Python SDK open their source again while the cluster is unavailable. A pipe still has one try.

**Test.** `TestARestoredEtcdRollsNothingBackSilently` asks for the status. In `TestGoodBytesAreNotGivenUpForAStrangersDamagedCopy` an import's first try is `Unavailable`. Both failed without the fix, as does `TestStatusSaysThatTheCapacityIsSpent`.

**Cost.** One more read of etcd for a status.

**Attempts to break it.** An independent check reran the first script, which passes, and killed the gateway during imports of a file by the SDK and by the command line. Both images had as many files as the original. The report of a full store was only read.
