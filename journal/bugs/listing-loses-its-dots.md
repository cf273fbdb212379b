# A listing that a capture fell into lost `..`

**Status.** Fixed in part.

**Ids.** OV-7. **Found by** the independent check of 3375b683.

**How it showed.** In 42 of 150 pauses, a program that listed one directory all the time got `. f`.

**Cause.** The saved position was the next name other than a dot.

**Fix.** It may be a dot where those come first, as in every inherited directory. ext4 lists a small new directory by the hashes of its names, dots included, and its restored form lists the dots first.
Saving a dot there was tried, and gave real names twice. Storing the dots' places would change the format of trees.

So upper layers now have a fixed seed for that hash, in place of a random one. We tried some 10^11 seeds, and kept the one with which `.` and `..` come earliest: 0x1604 and 0x2912.
`debugfs -R 'dx_hash -h half_md4 -s SEED ..'` shows that.

**Still open.** One name in 400,000 has a lower hash, such as `f1979353`. A new directory of one block that holds such a name is as before. So is any, if the host's `mke2fs.conf` names another `hash_alg`.

**Test.** `bugs/test_listing_midway.py`, at every position. Its case of a new directory failed without the seed, and the one with that name is expected to fail.

**Cost.** A program can choose names that collide, which slows or fills only its own directory.
