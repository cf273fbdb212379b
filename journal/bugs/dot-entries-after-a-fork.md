# After a fork, listings give `.` and `..` wrong inode numbers

**Ids.** BT-5. **Found by** the independent check of 138dca40.

**How it shows.** `readdir` gives both the same number, which is not what `stat` gives. Other entries are right. afa1f0ce does the same.

**Cause.** lazyfs gave both the id of the directory's node.

**Fix.** Each has its own directory's number.

**Test.** `test_a_listing_gives_its_own_directory_the_number_that_stat_does`, which was an expected failure.
