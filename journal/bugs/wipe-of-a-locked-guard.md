# `MADV_WIPEONFORK` failed on a locked page that could not be read

**Found by** CI on 2d36952, in `TestRandomMemory` with the seed 670532702. The code was the same in 8c5bf625. It is fixed.

**How it showed.** After a fork or an offload, a program locked a page, made it `PROT_NONE`, and gave that advice. It got `ENOMEM`, where Linux succeeds.

**Cause.** The host makes a plain copy of paged memory for that advice, and locks the copy if the original is locked. `mlock` locks a page that cannot be read, but then fails to fault it in, and reports `ENOMEM`. A restore allowed for that, and the copy did not.

**Fix.** The copy allows for it too. Those are the only two places in which the host calls `mlock` for a program.

**Cost.** None. For such a page the host cannot tell that error from the one for `RLIMIT_MEMLOCK`, so a process at that limit can lose the page's lock, as in a restore.

**Test.** `test_a_locked_page_that_cannot_be_read_takes_wipe_on_fork` failed without the fix.
