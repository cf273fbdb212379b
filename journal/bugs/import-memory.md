# One import of a small tar killed its host

**Ids:** SEC-10. **Found by** the review of 20b9ba7.

**How it showed.** 8,300 entries, each 250 directories deep, in 12 MiB of tar, took the daemon past 2 GiB, and its sandboxes were lost.

**Cause.** An import's limit of two million entries took no account of the host's size or of what a directory costs, and any number could run at once.

**Fix.** Each entry is charged what it takes, implied directories and attributes included, to a pool for all imports of the host (`quota`). Imports that find it empty take turns.
One that needs more than three quarters of the daemon's heap is `LimitExceeded`, with the limit in the message. Directories are written and loaded a page at a time.

A sibling, in whoever pulls: a zstd layer could ask for a window of 512 MiB. It is now at most 128 MiB, from a pool (`TestAPulledLayersWindowIsBounded`, which failed without that).

**Test.** `TestAnImportTakesNoMoreMemoryThanItsAccountHas` compares the live heap with the account, for three shapes of archive. It needs the new parameter, so it could not be run on the old code;
the review's reproducer failed there.

**Cost.** A host of 2 GiB imports about 500,000 files at most, and a few images at a time.

**Attempts to break it.** An independent review tried 500 PAX headers of 900 KB, and 100,000 hard links to a file with 30 KB of attributes. The first took the daemon to 302 MiB, and the second was refused by name.
