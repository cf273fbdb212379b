# A file of over 3.2 GiB was copied whole by every fork that wrote to it

**Ids.** DIS-6. **Found by** the independent check of 8c5bf625.

**How it showed.** Writing two bytes to an inherited file of 4,000 MiB took 7 to 12 s, and as much of the host's disk.

**Cause.** A [clone](../cloned-files.md) has ext4 mark its extents as written by writing once to each that `FIEMAP` reports, in up to 16 rounds. `FIEMAP` joins neighbours, and a write converts only one extent of at most 128 MiB, so 2 GiB in a row used up the rounds.

**Fix.** Each round writes once to every 64 MiB.

**Test.** `TestAFileOfManyGibibytesIsCloned` clones 8 GiB, and failed without the fix.
