# With two janitors and a large store, nothing that an image reached was compacted

**Ids:** OV-5. An independent check found it.

**How it showed.** An image that added 20 MiB kept 200 MiB stored after three `gc`s. With one janitor the first left 23 MiB.

**Cause.** Each janitor's part leaves alone the packs that other records hold, and images belong to no part. The same held for a pack that two parts share.

**Fix.** After the parts, the first janitor compacts the packs that none of them could free (`takeRest`).

**Cost.** That pass is not dealt out, and was not timed.

**Test.** `TestJanitorsInPartsAlsoCompactWhatAnImageReaches`, which failed without the fix.
