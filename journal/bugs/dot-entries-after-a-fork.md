# After a fork, listings give `.` and `..` wrong inode numbers

**Ids.** BT-5. Open. **Found by** the independent check of 138dca40.

**How it shows.** `readdir` gives both the same number, which is not what `stat` gives. Other entries are right. afa1f0ce does the same.

**Cause.** It has not been looked for.

**Why it stays.** No fix has been tried.

**Test.** Expected to fail, in `make known`: `test_a_listing_gives_its_own_directory_the_number_that_stat_does` in `sdk/python/tests/bugs/test_unlike_a_container.py`.
