# A listing that a capture fell into lost `..`

**Status.** Fixed in part.

**Ids.** OV-7. **Found by** the independent check of 3375b683.

**How it showed.** In 42 of 150 pauses, a program that listed one directory all the time got `. f`.

**Cause.** The saved position was the next name other than a dot.

**Fix.** It may be a dot where those come first, as in every inherited directory. ext4 lists them anywhere among a new directory's names, and its restored form lists them first. Saving a dot there was tried, and gave real names twice.

**Test.** `bugs/test_listing_midway.py`, at every position. Its case of a new directory is expected to fail.

**Cost.** None.
