# A file that filled the disk cannot be rewritten after a pause or fork

**Ids.** UCO-4. It is **open**, of class B. **Found by** the independent check of 9b7acf00.

**How it shows.** One file is written until `ENOSPC`, and closed. In a fork or after a pause, opening it for writing gives `ENOSPC`, although overwriting it took no room before. At 97% of the disk it works.

**Cause,** by reading. The first write clones or copies the whole file to a new disk that has only the limit, and overlayfs needs a few blocks more for its records of the copy.

**No fix has been tried.** A margin on every restored disk would be room that programs could use, and a file could then fill that too. It would have to be lent to the copy alone, as a wake's is.

**Test.** `TestAFileThatFilledTheDiskIsRewrittenInAFork` is expected to fail.
