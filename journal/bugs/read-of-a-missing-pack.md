# Reading a file whose pack was missing never returned

**Ids:** OP-12. **Found by** the independent check of afa1f0ce.

**How it showed.** `read` gave no answer in 270 s, with a patience of 45 s. `cat` was `Corrupt` at once.

**Cause.** FUSE tells the daemon only `EIO`. The daemon then looked the path up in the snapshot, which found bad bytes but not a missing pack, nor any file behind a link or a renamed directory. So the error was `Unavailable`.
Each repeat sent empty pieces while it summed what the client had, and both SDKs took those for progress.

**Fix.** lazyfs notes the damage that each of the daemon's threads has met, and a file call that gets `EIO` asks for it. That replaces the lookup. Only bytes renew a client's patience.

**Cost.** A file call stays on one thread while it is in the kernel.

**Test.** `TestReadingAFileWhosePackIsMissingIsCorrupt`, which failed without the fix. The clients' half has no test of its own.
