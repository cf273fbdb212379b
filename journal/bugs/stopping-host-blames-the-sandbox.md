# A stopping host killed processes for a full disk, or a store that refused some reads

**Ids:** HO-12, RS-4. **Found by** the review of 20b9ba7.

**How it showed.** With 50 MiB of disk free for six seconds around SIGTERM, an idle sandbox was lost whole. With a store that answered 403 to some requests,
most sandboxes came back without their processes.

**Cause.** Any failed capture counted against the sandbox unless the store had been silent for a second, and two of them, a second apart, ended it.

**Fix.** Only an error that does not pass, such as `Uncapturable`, counts towards the two tries. A capture that fails while the disk is short, or while a read of
the store fails, is tried again without end. Other failures, whose cause is not known, end the processes only once they have gone on for two minutes: a
sandbox can bring some about, and must not keep its host from stopping. A pause that is alone may use 48 of the disk's last 64 MiB.

**Test.** `TestAStoppingHostSavesOnAFullDisk` (test/e2e), in which the old code lost the sandbox, and `TestAStoppingHostGivesUpOnlyForTheSandboxsOwnFailures` (host),
which is of the decision alone.

**Cost.** A host whose disk cannot take a sandbox's capture does not stop until somebody makes room. One with a sandbox that fails for an unknown reason takes two minutes to stop.

**Attempts to break it.** An independent review tried SIGTERM with 70 MiB of disk free for 30 s and a sandbox of 230 MiB, which was saved whole; and, with the
fixes to bad replies from the store, 3 s of 403 or of a proxy's page, one endpoint of two giving pages or flipped bits, and a quarter of replies cut or flipped. Those held. Three seconds of
flipped bits from the only endpoint lost the sandbox, which is RS-6.
